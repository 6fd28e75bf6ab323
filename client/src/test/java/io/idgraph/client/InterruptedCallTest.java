package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class InterruptedCallTest {
    @Test
    void theNextChangeWaitsUntilAnInterruptedOneHasExpired() {
        try (FakeNode node = new FakeNode()) {
            Thread caller = Thread.currentThread();
            AtomicBoolean isFirst = new AtomicBoolean(true);
            node.isAskedTheTime = true;
            node.behaviour = call -> {
                if (call.target().contains("sent_at") && isFirst.getAndSet(false)) {
                    caller.interrupt();
                    return Reply.never();
                }
                return Reply.ok("{'now':1}");
            };
            IdgraphClient client = node.client().build();
            Request put = Request.of("PUT", "v1", "tenants", "shop");
            long began = System.nanoTime();
            assertThatThrownBy(() -> client.call(put)).hasMessageContaining("interrupted");
            assertThat(Thread.interrupted()).isTrue();

            client.call(put);

            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(RoutedCall.NODE_WAIT);
        }
    }
}
