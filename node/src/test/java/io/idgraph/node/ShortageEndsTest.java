package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ShortageEndsTest {
    private static final long MEMORY_BYTES = 20 << 20;
    private static final long ROOMY_BYTES = MEMORY_BYTES / 5 * 3;
    private static final long MESSAGE_MILLIS = 10;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults(), MEMORY_BYTES);
    private long ts = 1;

    @Test
    void linksAreTakenAsSoonAsTheNodesHaveRoomAgain() {
        TenantEntry tenant = cluster.put("shop", 1);
        var batch = EventBatch.of(List.of(link(1, "login:ada", "cookie:laptop")));
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(200 << 20));
        cluster.world.runFor(5_000);
        assertThat(cluster.failureOf("n0", service -> service.write(tenant, "", batch)))
                .isEqualTo(Failure.OVERLOADED);

        cluster.nodeMachines().forEach(machine -> machine.drive().makeRoom());
        assertThat(cluster.world.runUntil(
                        () -> List.of("n0", "n1", "n2").stream()
                                .noneMatch(node -> cluster.node(node).replicas().isShortOfSpace()),
                        10_000))
                .isTrue();
        cluster.world.runFor(500);

        assertThat(cluster.failureOf("n0", service -> service.write(tenant, "", batch)))
                .isNull();
    }

    @Test
    void aShardTakesLinksAsSoonAsItsFullNodesHaveLeftItOrShedOtherShards() {
        List<TenantEntry> tenants =
                Stream.of("a", "b", "c").map(name -> cluster.put(name, 1)).toList();
        fill(tenants);
        for (String node : List.of("n3", "n4", "n5")) {
            cluster.world.addMachine(node);
            cluster.start(node);
        }

        List<TenantEntry> waiting = new ArrayList<>(tenants);
        while (!waiting.isEmpty()) {
            assertThat(cluster.world.runUntil(() -> waiting.stream().anyMatch(this::hasRoomyNodes), 120_000))
                    .isTrue();
            TenantEntry relieved =
                    waiting.stream().filter(this::hasRoomyNodes).findFirst().orElseThrow();
            waiting.remove(relieved);
            cluster.world.runFor(MESSAGE_MILLIS);

            assertThat(writeLinks(relieved, -1)).as(relieved.name()).isNull();
        }
    }

    @Test
    void disksThatAreTooFullForLinksAreNamedUntilTheyHaveRoom() {
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(200 << 20));
        cluster.world.runFor(5_000);
        assertThat(nodesListedFor("disk_low")).containsExactly("n0", "n1", "n2");

        cluster.nodeMachines().forEach(machine -> machine.drive().makeRoom());
        cluster.world.runFor(5_000);
        assertThat(nodesListedFor("disk_low")).isEmpty();
    }

    @Test
    void threeFullNodesAreNamedUntilNewOnesHaveMadeRoom() {
        List<TenantEntry> tenants =
                Stream.of("a", "b", "c").map(name -> cluster.put(name, 1)).toList();
        fill(tenants);
        takeLastRoom(tenants.getFirst());
        cluster.world.runFor(2_000);
        assertThat(nodesListedFor("memory_full")).containsExactly("n0", "n1", "n2");

        addNodes("n3", "n4");

        assertThat(nodesListedFor("memory_full")).isEmpty();
        assertThat(tenants).allMatch(tenant -> writeLinks(tenant, -1) == null);
    }

    @Test
    @ExpectedToFail(value = "one of four nodes keeps three of the nine replicas", withExceptions = AssertionError.class)
    void aFourthNodeMakesRoomForThreeEqualTenants() {
        List<TenantEntry> tenants =
                Stream.of("a", "b", "c").map(name -> cluster.put(name, 1)).toList();
        fill(tenants);

        addNodes("n3");

        assertThat(tenants).allMatch(tenant -> writeLinks(tenant, -1) == null);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFullTenantIsSweptSoonAfterItsCookiesFallDue(int partitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withExpiry(Map.of("cookie", 1))));
        long dueAt = cluster.world.millis() + 200_000;
        ts = cluster.world.machine("n0").wallMillis() - TimeUnit.DAYS.toMillis(1) + 200_000;
        for (int round = 0; cluster.world.millis() < dueAt - 1_000; round++) {
            writeLinks(shop, round);
            cluster.world.runFor(500);
        }
        assertThat(writeLinks(shop, -1)).isEqualTo(Failure.OVERLOADED);

        while (writeLinks(shop, -1) != null) {
            assertThat(cluster.world.millis()).isLessThan(dueAt + 70_000);
            cluster.world.runFor(1_000);
        }
    }

    @Test
    void aReplicaMovesOffDisksThatAreShort() {
        assertThat(movesReplicaWithFreeBytes(200 << 20)).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a replica is sent from a new checkpoint on its disk",
            withExceptions = AssertionError.class)
    void andOffThoseWithNoRoomForACheckpoint() {
        assertThat(movesReplicaWithFreeBytes(100 << 20)).isTrue();
    }

    private boolean movesReplicaWithFreeBytes(long bytes) {
        TenantEntry tenant = cluster.put("shop", 1);
        fill(List.of(tenant));
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(bytes));
        addNodes("n3");
        cluster.world.await(cluster.administration("n0").decommission("n2"), 10_000);
        return cluster.world.runUntil(() -> cluster.node("n2").replicas().group(tenant.home()) == null, 120_000);
    }

    private void addNodes(String... nodes) {
        for (String node : nodes) {
            cluster.world.addMachine(node);
            cluster.start(node);
        }
        cluster.world.runFor(120_000);
    }

    private List<String> nodesListedFor(String kind) {
        return cluster.world.await(cluster.administration("n0").cluster(), 5_000).problems().stream()
                .filter(listed -> listed.problem().kind().equals(kind))
                .map(ClusterView.NodeProblem::node)
                .toList();
    }

    private void fill(List<TenantEntry> tenants) {
        for (int round = 0, refused = 0; refused < tenants.size(); round++) {
            refused = 0;
            for (TenantEntry tenant : tenants) {
                refused += writeLinks(tenant, round) == Failure.OVERLOADED ? 1 : 0;
            }
            cluster.world.runFor(300);
        }
    }

    /** Long identifiers are refused a little earlier, with advice of their own. */
    private void takeLastRoom(TenantEntry tenant) {
        for (int round = 0; writeLinks(tenant, round, 100) == null; round++) {
            cluster.world.runFor(300);
        }
    }

    private Failure writeLinks(TenantEntry tenant, int round) {
        return writeLinks(tenant, round, 470);
    }

    private Failure writeLinks(TenantEntry tenant, int round, int padding) {
        var batch = EventBatch.of(IntStream.range(0, 100)
                .mapToObj(i -> "cookie:" + round + "-" + i + "~".repeat(padding))
                .map(cookie -> link(ts, cookie + "a", cookie + "b"))
                .toList());
        return cluster.failureOf("n0", service -> service.write(tenant, "", batch));
    }

    private boolean hasRoomyNodes(TenantEntry tenant) {
        return IntStream.range(0, 6)
                .mapToObj(number -> cluster.node("n" + number).replicas().group(tenant.home()))
                .filter(group -> group != null && group.isLeader())
                .anyMatch(group -> group.members().stream()
                        .allMatch(node -> cluster.node(node).graphBytes() < ROOMY_BYTES));
    }
}
