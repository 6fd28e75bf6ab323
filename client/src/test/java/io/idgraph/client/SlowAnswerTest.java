package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The answer takes 12 seconds, which is longer than a node may take to begin one. */
@Tag("long")
@Timeout(40)
class SlowAnswerTest {
    private static final int BYTES = 1_200_000;

    private final FakeNode node = new FakeNode();

    SlowAnswerTest() {
        node.behaviour = call -> Reply.ok("{'text':'" + "x".repeat(BYTES) + "'}");
        node.bytesPerSecond = 100_000;
    }

    @AfterEach
    void stop() {
        node.close();
    }

    @Test
    void aPageOfHistoryMayTakeAsLongAsItFlows() {
        assertThat(read("changes", Duration.ofSeconds(4))).hasSize(BYTES);
        assertThat(node.calls).hasSize(1);
    }

    @Test
    void anyOtherAnswerMayTakeTheTimeOfTheWholeCall() {
        assertThat(read("held", Duration.ofSeconds(30))).hasSize(BYTES);
        assertThatThrownBy(() -> read("held", Duration.ofSeconds(4))).hasMessageContaining("timed out");
    }

    @Test
    void anAnswerThatStopsEarnsNoTime() {
        node.bytesPerSecond = BYTES;
        node.stallsAfterBytes = BYTES - 1;
        long began = System.nanoTime();

        assertThatThrownBy(() -> read("log", Duration.ofSeconds(3))).hasMessageContaining("timed out");

        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(20));
    }

    private String read(String what, Duration retryFor) {
        return node.client()
                .timeout(Duration.ofSeconds(3))
                .retryFor(retryFor)
                .build()
                .tenant("shop")
                .call(Request.get(what).with("limit", 1))
                .path("text")
                .asText();
    }
}
