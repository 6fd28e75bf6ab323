package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Slow disks stand in for an overload. */
class HeldAcksTest {
    private static final int SYNC_MILLIS = 80;
    private static final int COOKIES = 20;
    private static final int REST_MILLIS = 500;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("shop", 3);
    private int round;

    @BeforeEach
    void overload() {
        cluster.lastingLeaderOfHome(tenant);
        setSyncMillis(SYNC_MILLIS);
        IntStream.range(0, 10).forEach(_ -> write(TestCluster.CALL_MILLIS));
    }

    @Test
    void aWriteThatIsReadBackWaitsForNoSlice() {
        for (int i = 0; i < 5; i++) {
            long position = write(TestCluster.CALL_MILLIS);
            long began = cluster.world.millis();
            var query = Query.resolve(identifiers(cookies()), false);

            assertThat(cluster.call("n1", service -> service.read(tenant, query, position))
                            .profiles())
                    .doesNotContainNull();
            assertThat(cluster.world.millis() - began).isLessThan(SYNC_MILLIS);
        }
    }

    @Test
    void aSliceThatStopsHoldsNoAcknowledgmentPastItsTimeout() {
        List<Integer> slices =
                cluster.call("n0", service -> service.describe(tenant)).shards();
        cluster.starve(_ -> true, group -> group != tenant.home() && slices.contains(group));

        assertThat(write(900)).isPositive();
    }

    @Test
    void acknowledgmentsComeBeforeDeliveriesAgainOnceItIsOver() {
        setSyncMillis(10);
        IntStream.range(0, 10).forEach(_ -> write(TestCluster.CALL_MILLIS));
        cluster.starve(_ -> true, group -> group > 0 && group != tenant.home());
        long began = cluster.world.millis();

        write(TestCluster.CALL_MILLIS);

        assertThat(cluster.world.millis() - began).isLessThan(REST_MILLIS + 200);
    }

    private void setSyncMillis(int millis) {
        cluster.nodeMachines().forEach(machine -> machine.drive().setSyncMicros(1_000 * millis, 1_100 * millis));
    }

    /** Gives the last position. The write before it has been delivered. */
    private long write(long timeoutMillis) {
        cluster.world.runFor(REST_MILLIS);
        round++;
        List<Event> events =
                IntStream.range(0, COOKIES).mapToObj(i -> link(1, cookies()[i])).toList();
        long end = cluster.world.millis() + timeoutMillis;
        var saved = cluster.service("n0")
                .within(TimeLimit.NONE.awaitedFor(() -> end - cluster.world.millis()))
                .write(tenant, "", EventBatch.of(events));
        assertThat(cluster.world.runUntil(saved::isDone, TestCluster.CALL_MILLIS))
                .isTrue();
        assertThat(saved).isCompleted();
        assertThat(cluster.world.millis()).isLessThan(end);
        return saved.resultNow().position(COOKIES - 1);
    }

    private String[] cookies() {
        return IntStream.range(0, COOKIES)
                .mapToObj(i -> "cookie:" + round + "-" + i)
                .toArray(String[]::new);
    }
}
