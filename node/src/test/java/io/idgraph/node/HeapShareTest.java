package io.idgraph.node;

import static io.idgraph.node.Filling.cookie;
import static io.idgraph.node.Filling.graphBytes;
import static io.idgraph.node.Filling.sendUntilRefused;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Counts;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Failure;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose heap is small beside their memory. */
class HeapShareTest {
    private static final long MEMORY_BYTES = 100 << 20;
    private static final long HEAP_BYTES = 4 << 20;
    private static final int GIANT = 2_000;

    /** That of the alert in {@code deploy/alerts.yml}. */
    private static final double ALERT_SHARE = 0.76;

    private final TestCluster cluster = new TestCluster(withSmallHeap(), MEMORY_BYTES);

    @Test
    void profilesOfAHundredMembersFillTheMemoryAndNotTheHeap() {
        var small = new TestCluster(withSmallHeap(), 6 * HEAP_BYTES);
        sendUntilRefused(small, small.put("shop", 1), 200, i -> link(1, "login:" + i / 100, cookie(i)));

        assertThat((double) graphBytes(small) / small.node("n0").graphBytesMax())
                .isGreaterThan(ALERT_SHARE);
        assertThat(small.node("n0").liveProfileBytes()).isLessThan(HEAP_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void theGaugeWarnsBeforeGiantsFillTheHeap(int partitions) {
        TenantEntry tenant = withoutCap(partitions);
        Failure refusal = null;
        for (int batch = 0; refusal == null; batch++) {
            int first = batch * 100;
            var links = EventBatch.of(List.of(
                    events(100, i -> link(1, "login:" + first / GIANT, "cookie:" + (first + i)))));
            if (cluster.failureOf("n0", service -> service.write(tenant, "", links)) != null) {
                // A spread tenant's last epochs count until it has been idle for a while.
                cluster.world.runFor(5_000);
                refusal = cluster.failureOf("n0", service -> service.write(tenant, "", links));
            }
        }

        Node node = cluster.node("n0");
        assertThat((double) node.graphBudgetTaken() / node.graphBytesMax()).isBetween(ALERT_SHARE, 1.0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void oneRequestThatCutsAllGiantsKeepsToTheHeap(int partitions) {
        TenantEntry tenant = withoutCap(partitions);
        int size = 4 * GIANT;
        sendUntilRefused(cluster, tenant, 200, i -> link(1, ends(i / size, i % size)));
        List<Event> cuts = IntStream.range(0, 3)
                .boxed()
                .flatMap(giant -> IntStream.of(51, 26, 76)
                        .mapToObj(percent -> operator(Op.UNLINK, "u", 2, ends(giant, size * percent / 100))))
                .toList();

        assertThat(mostOnHeapWhile(tenant, cuts)).isLessThan(HEAP_BYTES);
    }

    /** Repair joins them, and no limit can refuse that. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void unblockedHubsThatOutweighTheHeapAreJoinedAndLeaveErasuresTheirRoom(int partitions) {
        TenantEntry tenant = withoutCap(partitions);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        int hubs = 10;
        cluster.write("n0", tenant, events(hubs, hub -> operator(Op.BLOCK, "b", 1, "login:" + hub)));
        for (int hub = 0; hub < hubs; hub++) {
            int first = hub * GIANT;
            cluster.write("n0", tenant, events(GIANT, i -> link(2, "login:" + first / GIANT, cookie(first + i))));
            cluster.world.runFor(3_000);
        }

        long most = mostOnHeapWhile(tenant, List.of(events(hubs, hub -> operator(Op.UNBLOCK, "u", 3, "login:" + hub))));

        assertThat(most).isLessThan(HEAP_BYTES * 3 / 2);
        assertThat(cluster.call("n1", service -> service.describe(tenant)).counts())
                .isEqualTo(new Counts(hubs * (GIANT + 1L), hubs, 0));
        for (TenantEntry each : List.of(tenant, neighbour)) {
            var erasure = EventBatch.of(List.of(operator(Op.ERASE, "e", 4, "login:ada")));
            assertThat(cluster.failureOf("n0", service -> service.write(each, "", erasure)))
                    .isNull();
        }
    }

    @Test
    void aBlocklistTakesNoHeap() {
        TenantEntry tenant = cluster.put("shop", 1);
        int count = (int) (2 * HEAP_BYTES / cookie(0).length());
        for (int first = 0; first < count; first += 2_000) {
            int from = first;
            cluster.write("n0", tenant, events(2_000, i -> operator(Op.BLOCK, "b", 1, cookie(from + i))));
        }

        assertThat(cluster.node("n0").graphBudgetTaken()).isLessThan(MEMORY_BYTES / 2);
    }

    /** Each request is small, and its epoch carries a quarter of the heap. */
    @Test
    void spreadTenantsThatAllChangeLargeProfilesTakeTurns() {
        int people = 60;
        List<TenantEntry> tenants =
                IntStream.range(0, 12).mapToObj(i -> cluster.put("shop" + i, 2)).toList();
        cluster.world.runFor(5_000);
        for (TenantEntry tenant : tenants) {
            cluster.write("n0", tenant, events(people * 70, i -> link(1, "login:" + i / 70, cookie(i))));
            cluster.world.runFor(3_000);
        }
        long atRest = graphBytes(cluster);
        var links = EventBatch.of(List.of(events(people, i -> link(2, "login:" + i, "cookie:" + i))));

        var saved = tenants.stream()
                .map(tenant -> cluster.service("n0").write(tenant, "", links))
                .toList();
        long most = 0;
        for (int millis = 0; millis < 3_000; millis++) {
            cluster.world.runFor(1);
            most = Math.max(most, graphBytes(cluster));
        }

        assertThat(saved).allSatisfy(write -> assertThat(write).isCompleted());
        assertThat(most - atRest).isLessThan(2 * HEAP_BYTES);
    }

    private long mostOnHeapWhile(TenantEntry tenant, List<Event> events) {
        var saved = cluster.service("n0").write(tenant, "", EventBatch.of(events));
        long most = 0;
        for (int millis = 0; millis < 20_000; millis += 5) {
            cluster.world.runFor(5);
            most = Math.max(most, cluster.node("n0").liveProfileBytes());
        }
        assertThat(saved).isCompleted();
        return most;
    }

    private TenantEntry withoutCap(int partitions) {
        TenantEntry tenant = cluster.put("shop", partitions);
        var noCap = new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant("shop", noCap));
        return tenant;
    }

    private static Event[] events(int count, IntFunction<Event> event) {
        return IntStream.range(0, count).mapToObj(event).toArray(Event[]::new);
    }

    private static String[] ends(int chain, int place) {
        return new String[] {"cookie:" + chain + "-" + place, "cookie:" + chain + "-" + (place + 1)};
    }

    private static NodeSettings withSmallHeap() {
        ShardSettings usual = ShardSettings.defaults();
        var smallHeap = new ShardSettings(
                usual.eventsKept(),
                usual.coldHours(),
                usual.workPerTurn(),
                usual.epochEventsMax(),
                usual.chunkBytes(),
                HEAP_BYTES,
                usual.localQuestionBytes(),
                usual.busyEpochBytes(),
                usual.lowGiantLine(),
                usual.copiedProfileSizeMax());
        return new NodeSettings(
                ReplicationSettings.defaults(), ControlSettings.defaults(), smallHeap, GroupCommit.Settings.DEFAULT);
    }
}
