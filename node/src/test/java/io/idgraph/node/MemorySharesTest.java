package io.idgraph.node;

import static io.idgraph.node.Filling.SMALL_MEMORY_BYTES;
import static io.idgraph.node.Filling.cookie;
import static io.idgraph.node.Filling.graphBytes;
import static io.idgraph.node.Filling.sendUntilRefused;
import static io.idgraph.node.Filling.wide;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever a tenant sends, it is refused while its neighbour still has room, and the tables keep to their limit. */
class MemorySharesTest {
    private static final long MEMORY_BYTES = 100 << 20;

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void heldPairsOfLongLogins(int partitions) {
        fill(partitions, 40, number -> link(1, wide("login", number, 500)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void unlinksOfUnseenIdentifiers(int partitions) {
        fill(partitions, 40, number -> operator(Op.UNLINK, "u" + number, 1, wide("cookie", number, 500)));
    }

    @Test
    void aTenantThatHasUsedUpItsReserveOnUnlinksCanStillErase() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry full = cluster.put("full", 1);
        cluster.write("n0", full, link(1, "login:ada", "cookie:laptop"));
        sendUntilRefused(
                cluster,
                full,
                1_000,
                i -> operator(Op.UNLINK, "u" + i, 2, "cookie:a" + i + "~".repeat(100), "cookie:b" + i));
        var erasure = EventBatch.of(List.of(operator(Op.ERASE, "e", 3, "login:ada")));

        assertThat(cluster.failureOf("n0", service -> service.write(full, "", erasure)))
                .isNull();
    }

    @Test
    void andHasAHundredThousandErasuresThatItsNeighbourDoesNotPayFor() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry full = cluster.put("full", 1);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        IntFunction<Event> unlinks =
                i -> operator(Op.UNLINK, "u" + i, 2, "cookie:a" + i + "~".repeat(100), "cookie:b" + i);
        sendUntilRefused(cluster, full, 1_000, unlinks);
        sendUntilRefused(cluster, neighbour, 1_000, unlinks);
        IntFunction<EventBatch> erasures = batch -> EventBatch.of(IntStream.range(0, 500)
                .mapToObj(i -> operator(
                        Op.ERASE,
                        "e",
                        3,
                        IntStream.range(0, 10)
                                .mapToObj(n -> "cookie:" + batch + "-" + i + "-" + n)
                                .toArray(String[]::new)))
                .toList());

        long taken = IntStream.range(0, 30)
                .takeWhile(batch ->
                        cluster.failureOf("n0", service -> service.write(full, "", erasures.apply(batch))) == null)
                .count();

        assertThat(taken).isEqualTo(20);
        assertThat(cluster.failureOf("n0", service -> service.write(neighbour, "", erasures.apply(0))))
                .isNull();
        var mixed = EventBatch.of(List.of(operator(Op.ERASE, "e", 3, "login:ada"), unlinks.apply(-1)));
        assertThat(cluster.failureOf("n0", service -> service.write(neighbour, "", mixed)))
                .isEqualTo(Failure.OVERLOADED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void largeProfilesCountTwiceBecauseTheyAreOnTheHeap(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry greedy = cluster.put("greedy", partitions);
        var noCap = new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant("greedy", noCap));
        sendUntilRefused(cluster, greedy, 200, number -> link(1, cookie(number), cookie(number + 1)));

        // A spread tenant also has lookup entries, which are not on the heap. Counted once, all would reach 15 MiB.
        assertThat(graphBytes(cluster)).isBetween(4L << 20, partitions == 1 ? 9L << 20 : 10L << 20);
    }

    @Test
    @ExpectedToFail(value = "the nodes would hold it twice", withExceptions = CompletionException.class)
    void aTenantThatFitsItsNodesCanBeRecoveredWithoutAnArchive() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);

        assertThat(cluster.recover(fullAndSetAside(cluster), false).done()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aRepeatedLinkNeedsRoomOnlyOnce(int partitions) {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20);
        TenantEntry tenant = cluster.put("shop", partitions);
        Event[] repeats = IntStream.range(0, 100)
                .mapToObj(ts -> link(ts, wide("login", 0, 500)))
                .toArray(Event[]::new);

        assertThat(cluster.write("n0", tenant, repeats).status(99)).isEqualTo(Status.HELD);

        assertThat(graphBytes(cluster)).isLessThan((20 << 20) / 5 * 4);
    }

    @Test
    void aSpreadTenantsLastEpochCountsUntilItIsIdleAndIsThenFreed() {
        var cluster = new TestCluster(NodeSettings.defaults());
        TenantEntry tenant = cluster.put("spread", 4);
        cluster.world.runFor(5_000);
        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 100)
                        .mapToObj(number -> link(1, wide("cookie", number, 500)))
                        .toArray(Event[]::new));
        cluster.world.runFor(500);
        long busy = graphBytes(cluster);

        cluster.world.runFor(5_000);

        assertThat(busy - graphBytes(cluster)).isGreaterThan(100_000);
    }

    @Test
    @ExpectedToFail(
            value = "the name is taken before the home is asked for room",
            withExceptions = AssertionError.class)
    void aTenantThatIsRefusedLeavesNoName() {
        var cluster = new TestCluster(NodeSettings.defaults());
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(64 << 20));
        cluster.world.runFor(15_000);

        Failure ofPut = cluster.failureOf("n0", service -> service.putTenant("new", PolicyChange.NONE));

        assertThat(Arrays.asList(ofPut, cluster.failureOf("n0", service -> service.tenant("new"))))
                .containsExactly(Failure.OVERLOADED, Failure.UNKNOWN_TENANT);
    }

    @Test
    void aReplayStopsWhenItsShardIsFull() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);
        TenantEntry tenant = fullAndSetAside(cluster);

        assertThatThrownBy(() -> cluster.recover(tenant, false)).hasMessageContaining("has no room");

        assertThat(graphBytes(cluster)).isLessThan(SMALL_MEMORY_BYTES / 5 * 4);
    }

    @Test
    void aTenantThatFitsItsNodesCanBeRecovered() {
        var cluster = new TestCluster(NodeSettings.defaults(), SMALL_MEMORY_BYTES);
        var archive = new RestoreFixture(cluster);
        TenantEntry tenant = cluster.put("t", 1);
        archive.archive();
        sendUntilRefused(cluster, tenant, 20, number -> link(1, wide("cookie", number, 500)));
        var before = archive.describe(tenant).counts();
        setAside(cluster, tenant);
        cluster.world.runFor(10_000);

        cluster.recover(tenant, new RecoveryRequest(false, false, true, null));

        assertThat(archive.describe(archive.find("t")).counts()).isEqualTo(before);
        assertThat(graphBytes(cluster)).isLessThan(SMALL_MEMORY_BYTES / 5 * 4);
    }

    @Test
    @Tag("long")
    void aSpreadTenantThatNoShardCouldHoldIsRecoveredOnItsShards() {
        var cluster = new TestCluster(NodeSettings.defaults(), 20 << 20, 15);
        TenantEntry tenant = cluster.put("t", 15);
        cluster.world.runFor(20_000);
        for (int batch = 0; batch < 150; batch++) {
            cluster.write(
                    "n0",
                    tenant,
                    IntStream.range(batch * 200, (batch + 1) * 200)
                            .mapToObj(number -> link(1, "cookie:" + number + "~".repeat(500)))
                            .toArray(Event[]::new));
            cluster.world.runFor(300);
        }
        setAside(cluster, cluster.call("n0", service -> service.tenant("t")));

        cluster.recover(tenant, false);

        TenantEntry recovered = cluster.call("n0", service -> service.tenant("t"));
        assertThat(cluster.call("n0", service -> service.describe(recovered))
                        .counts()
                        .identifiers())
                .isEqualTo(30_000);
    }

    private static TenantEntry fullAndSetAside(TestCluster cluster) {
        TenantEntry tenant = cluster.put("t", 1);
        sendUntilRefused(cluster, tenant, 20, number -> link(1, wide("cookie", number, 500)));
        setAside(cluster, tenant);
        return tenant;
    }

    private static void setAside(TestCluster cluster, TenantEntry tenant) {
        new FaultyPeer(cluster.world)
                .send(
                        cluster.nodeMachines().stream().map(machine -> machine.name()),
                        Method.STOP_HOME,
                        new Address(tenant.home(), tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);
    }

    private static void fill(int partitions, int eventsPerBatch, IntFunction<Event> events) {
        var cluster = new TestCluster(NodeSettings.defaults(), MEMORY_BYTES);
        TenantEntry greedy = cluster.put("greedy", partitions);
        TenantEntry modest = cluster.put("modest", 1);
        sendUntilRefused(cluster, greedy, eventsPerBatch, events);

        assertThat(graphBytes(cluster)).isBetween(MEMORY_BYTES / 4, MEMORY_BYTES / 5 * 4);
        assertThat(cluster.write("n1", modest, link(1, "cookie:a", "cookie:b")).status(0))
                .isEqualTo(Status.APPLIED);
        assertThat(cluster.write("n1", modest, operator(Op.UNLINK, "u", 2, "cookie:a", "cookie:b"))
                        .status(0))
                .isEqualTo(Status.APPLIED);
    }
}
