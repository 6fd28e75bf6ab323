package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Fills a test's nodes. */
final class Filling {
    static final long SMALL_MEMORY_BYTES = 60 << 20;

    private Filling() {}

    /** Sends several batches at once, faster than any survey could notice. */
    static void sendUntilRefused(
            TestCluster cluster, TenantEntry tenant, int eventsPerBatch, IntFunction<Event> events) {
        int atOnce = 4;
        for (int round = 0; round < 100; round++) {
            List<CompletableFuture<Boolean>> saved = IntStream.range(round * atOnce, (round + 1) * atOnce)
                    .mapToObj(
                            batch -> EventBatch.of(IntStream.range(batch * eventsPerBatch, (batch + 1) * eventsPerBatch)
                                    .mapToObj(events)
                                    .toList()))
                    .map(batch -> cluster.service("n0").write(tenant, "", batch).handle((_, thrown) -> {
                        assertThat(thrown == null || ServiceException.of(thrown).failure() == Failure.OVERLOADED)
                                .isTrue();
                        return thrown == null;
                    }))
                    .toList();
            cluster.world.await(Futures.all(saved), TestCluster.CALL_MILLIS);
            cluster.world.runFor(300);
            if (saved.stream().noneMatch(CompletableFuture::join)) {
                return;
            }
        }
        throw new AssertionError("the tenant was never refused");
    }

    static long graphBytes(TestCluster cluster) {
        return cluster.graphBytes("n0");
    }

    static String[] wide(String type, int number, int bytes) {
        return IntStream.range(0, Event.IDENTIFIERS_MAX)
                .mapToObj(i -> type + ":" + number + "!" + i + "~".repeat(bytes))
                .toArray(String[]::new);
    }

    static String cookie(int number) {
        return "cookie:" + number + "~".repeat(200);
    }
}
