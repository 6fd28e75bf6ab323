package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.server.http.HttpError;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LongParsesTest {
    @Test
    void aTenantWithManyBodiesWaitingTakesTurnsWithAnother() {
        var parses = new LongParses(Long.MAX_VALUE);
        var gate = new CompletableFuture<Boolean>();
        List<String> order = new CopyOnWriteArrayList<>();

        parses.run("busy", gate::join);
        parses.run("busy", () -> order.add("busy 2"));
        var last = parses.run("busy", () -> order.add("busy 3"));
        parses.run("quiet", () -> order.add("quiet"));
        gate.complete(true);
        last.join();

        assertThat(order).containsExactly("quiet", "busy 2", "busy 3");
    }

    @Test
    void aBodyThatHasWaitedTooLongIsRefusedUnparsed() {
        var refused = new LongParses(-1).run("shop", () -> "parsed");

        assertThatThrownBy(refused::join)
                .hasCauseInstanceOf(HttpError.class)
                .hasMessageContaining("nothing in this one was saved");
    }
}
