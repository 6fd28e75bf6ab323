package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** A spread tenant whose epochs are small and slow, and whose callers wait for a second. */
class HopelessWritesTest {
    private static final long TIMEOUT_MILLIS = 1_000;

    private final TestCluster cluster = new TestCluster(withTinyEpochs());
    private final TenantEntry tenant = cluster.put("shop", 3);

    @Test
    void whatEntersTheLogInAFloodIsAcknowledgedAndTheRestIsRefused() {
        slowDisks();
        offer(2_000, 1, TIMEOUT_MILLIS);
        cluster.world.runFor(TestCluster.CALL_MILLIS);
        long before = position();

        List<CompletableFuture<Outcomes>> writes = offer(6_000, 1, TIMEOUT_MILLIS);
        cluster.world.runFor(TestCluster.CALL_MILLIS);

        long acknowledged = writes.stream().filter(HopelessWritesTest::isSaved).count();
        long refused = writes.stream()
                .filter(write -> !isSaved(write)
                        && ServiceException.of(write.exceptionNow()).failure() == Failure.OVERLOADED)
                .count();
        assertThat(acknowledged).isGreaterThan(500).isGreaterThan((position() - before) * 98 / 100);
        assertThat(refused).isGreaterThan((writes.size() - acknowledged) * 95 / 100);
        assertThat(position() - before).isLessThanOrEqualTo(writes.size() - refused);
    }

    @Test
    void slowEpochsOfThePastRefuseNothingThatHasNotWaited() {
        slowDisks();
        offer(2_000, 1, TIMEOUT_MILLIS);
        cluster.world.runFor(TestCluster.CALL_MILLIS);
        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(100, 200));

        assertThat(offer(1, 100, 60)).allMatch(HopelessWritesTest::isSaved);
    }

    private static NodeSettings withTinyEpochs() {
        NodeSettings usual = NodeSettings.defaults();
        return new NodeSettings(usual.replication(), usual.control(), ShardSettings.tiny(), usual.beat());
    }

    private void slowDisks() {
        cluster.write("n0", tenant, link(1, "login:a"));
        cluster.lastingLeaderOfHome(tenant);
        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(15_000, 25_000));
    }

    private List<CompletableFuture<Outcomes>> offer(int writes, long gapMillis, long timeoutMillis) {
        List<CompletableFuture<Outcomes>> results = new ArrayList<>();
        for (int i = 0; i < writes; i++) {
            long end = cluster.world.millis() + timeoutMillis;
            var batch = EventBatch.of(List.of(link(2, "cookie:" + end)));
            // As over HTTP, the write goes on after its caller has been answered.
            TimeLimit longest = () -> end - timeoutMillis + HomeRouter.CALL_MILLIS_MAX - cluster.world.millis();
            results.add(cluster.service("n" + i % 3)
                    .within(longest.awaitedFor(() -> end - cluster.world.millis()))
                    .write(tenant, "", batch)
                    .thenCompose(outcomes -> cluster.world.millis() <= end
                            ? CompletableFuture.completedFuture(outcomes)
                            : ServiceException.failed(Failure.UNAVAILABLE, "too late")));
            cluster.world.runFor(gapMillis);
        }
        return results;
    }

    private long position() {
        return cluster.call("n0", service -> service.describe(tenant)).position();
    }

    private static boolean isSaved(CompletableFuture<?> write) {
        return write.state() == Future.State.SUCCESS;
    }
}
