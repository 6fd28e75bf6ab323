package io.idgraph.control.placement;

import static io.idgraph.control.placement.PaperCluster.GIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Full nodes, and what is done about them. */
class RoomTest {
    private static final double NODE_BYTES = 4.0 * GIB;

    private final PaperCluster cluster = new PaperCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaWaitsForRoomOnTheHeap(boolean killed) {
        cluster.heapBytesMax = GIB / 2;
        cluster.addNodes(4, 1).settle();
        fill(4, 0.035);
        cluster.tenantBytes.keySet().forEach(name -> cluster.tenantHeapShares.put(name, 1.0));
        remove("n3", killed);

        cluster.settle();
        assertThat(shardsOn("n3")).hasSize(3);
        assertThat(cluster.problems().toString()).contains("no_room", "n3 is");

        cluster.addNodes(1, 1).settle();
        assertThat(shardsOn("n3")).isEmpty();
    }

    @Test
    void tenantsAreNotMovedOntoANodeThatIsDraining() {
        cluster.addNodes(5, 1).settle();
        fill(50, 0.017);
        cluster.catalog.tenants().stream()
                .filter(tenant ->
                        !cluster.catalog.group(tenant.entry().home()).replicas().contains("n4"))
                .forEach(tenant -> cluster.tenantBytes.put(tenant.entry().name(), 0.026 * NODE_BYTES));
        remove("n4", false);
        List<Integer> leaving = shardsOn("n4").stream().map(ShardEntry::id).toList();

        Plan plan = Planner.repairOrBalance(cluster.catalog, cluster.observe(), cluster.settings);

        assertThat(plan.problems().toString()).contains("n4 is draining");
        assertThat(plan.changes())
                .noneMatch(change -> change instanceof Change.PlacementWanted wish && leaving.contains(wish.home()));
    }

    @Test
    void aMoveThatWouldOverfillItsTargetIsCalledOff() {
        cluster.addNodes(4, 1).settle();
        fill(4, 0.22);
        ShardEntry shard = shardsOn("n3").getFirst();
        cluster.catalog.apply(new Change.NodeDraining("n3"));
        cluster.catalog.apply(new Change.ReplicasWanted(shard.id(), List.of("n0", "n1", "n2")));

        assertThat(cluster.repair()).containsExactly(new Change.ReplicasWanted(shard.id(), shard.replicas()));
    }

    @Test
    void threeNodesOfOneLoopAreListedWhenNearlyFull() {
        cluster.addNodes(3, 1).settle();
        fill(3, 0.22);

        cluster.settle();

        assertThat(cluster.problems().toString()).contains("[n0, n1, n2] is nearly full", "Add a node");
    }

    @Test
    void aTenantThatFillsThreeNodesIsSpreadAsSoonAsThatMakesRoom() {
        cluster.spreadGrowth = 1.5;
        cluster.addNodes(3, 1).settle();
        fill(1, 0.64);

        cluster.addNodes(1, 1).settle();
        assertThat(fullest()).isLessThanOrEqualTo(0.64);
        assertThat(cluster.problems().toString())
                .contains("nearly full", "Add a node", "Only -Xmx helps with profiles")
                .doesNotContain("zone");

        cluster.addNodes(1, 1).settle();
        assertThat(fullest()).isLessThan(0.6);
        assertThat(cluster.problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"512, 0.1", "4096, 0.32"})
    void aTenantThatFillsThreeNodesWithLargeProfilesIsSpread(long heapMebibytes, double shareOfNode) {
        fillHeaps(heapMebibytes, shareOfNode);

        cluster.addNodes(3, 1).settle();

        assertThat(fullest()).isLessThan(0.9 * shareOfNode);
        assertThat(cluster.problems()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "giant profiles stay at their tenant's home", withExceptions = AssertionError.class)
    void newNodesHelpATenantThatFillsTheHeapWithGiants() {
        cluster.heapIsAtHome = true;
        fillHeaps(512, 0.1);

        cluster.addNodes(3, 1).settle();

        assertThat(cluster.problems()).isEmpty();
    }

    @Test
    void aFullShardShedsSeveralTenantsAtOnce() {
        cluster.addNodes(5, 1).settle();
        for (int i = 0; i < 4; i++) {
            cluster.catalog.apply(new Change.TenantAsked("t" + i, i, 1, 1));
            cluster.tenantBytes.put("t" + i, (i == 0 ? 0.16 : 0.02) * NODE_BYTES);
        }

        Plan plan = Planner.repairOrBalance(cluster.catalog, cluster.observe(), cluster.settings);

        assertThat(plan.changes())
                .filteredOn(Change.PlacementWanted.class::isInstance)
                .hasSize(3);
    }

    @Test
    void aCopyOfAStalledShardKeepsNothingElseFromItsTarget() {
        cluster.addNodes(3, 1).settle();
        fill(4, 0.05);
        cluster.addNodes(1, 1);
        remove("n2", false);
        cluster.catalog.apply(new Change.ReplicasWanted(1, List.of("n0", "n1", "n3")));
        Observations seen = cluster.observe();
        seen.leaders().remove(1);
        seen.shardSizes().remove(1);
        var watch = new MoveWatch();

        assertThat(Planner.repair(cluster.catalog, seen.with(watch.look(cluster.catalog, seen, 0)), cluster.settings))
                .isEmpty();
        assertThat(Planner.repair(
                        cluster.catalog, seen.with(watch.look(cluster.catalog, seen, 60_000)), cluster.settings))
                .hasSize(2)
                .allMatch(change -> change instanceof Change.ReplicasWanted wish
                        && wish.nodes().contains("n3"));
    }

    @Test
    void partitionsWaitForRoom() {
        cluster.spreadGrowth = 1.5;
        cluster.addNodes(3, 1).settle();
        fill(1, 0.6);
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 4));

        cluster.settle();
        assertThat(fullest()).isLessThanOrEqualTo(0.6);
        assertThat(cluster.problems().toString()).contains("t0 over 4 partitions");

        cluster.addNodes(1, 1).settle();
        assertThat(cluster.tenant("t0").wantedShards()).hasSize(4);
    }

    @Test
    void tenantsThatAreTooSmallToSpreadAndLargerThanAShardPart() {
        cluster.addNodes(3, 1).settle();
        for (int i = 0; i < 3; i++) {
            cluster.catalog.apply(new Change.TenantAsked("t" + i, i, 1, 1));
            cluster.tenantBytes.put("t" + i, 0.24 * NODE_BYTES);
        }

        cluster.addNodes(3, 1).settle();

        assertThat(fullest()).isLessThan(0.6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", ""})
    void aFullZoneIsListedAndNeverGivenUp(String zone) {
        cluster.addNodes(6, 1, "a", "b").addNodes(1, 1, zone).settle();
        cluster.addTenants(21);
        for (int step = 1; step <= 20; step++) {
            for (int i = 0; i < 21; i++) {
                cluster.tenantBytes.put("t" + i, step * 0.0025 * NODE_BYTES);
            }
            cluster.settle();
            assertEveryTenantIsInThreeZones();
        }
        assertThat(cluster.problems().toString()).contains("no_room", "[n6] is nearly full");

        cluster.addNodes(2, 1, "c").settle();
        assertThat(cluster.problems()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "no zone is given up for room", withExceptions = AssertionError.class)
    void theOnlyNodeOfAZoneTakesWhatItHasRoomFor() {
        cluster.addNodes(6, 1, "a", "b").addNodes(1, 1, "c").settle();
        cluster.addTenants(21);
        for (int step = 1; step <= 20; step++) {
            for (int i = 0; i < 21; i++) {
                cluster.tenantBytes.put("t" + i, step * 0.0025 * NODE_BYTES);
            }
            cluster.settle();
            assertThat(fullest()).isLessThan(0.64);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "4, false", "4, true"})
    void whatANodeHasAcceptedFitsOnItsSuccessor(int shards, boolean killed) {
        cluster.addNodes(3, 1).settle();
        fill(shards, 0.78 / shards);
        cluster.addNodes(1, 1);
        remove("n2", killed);

        cluster.settle();

        assertThat(shardsOn("n2")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShardThatFitsNoOtherNodeShedsTenantsUntilItDoes(boolean killed) {
        cluster.addNodes(14, 1).settle();
        fill(280, 0.55 * 14 / 3 / 280);
        cluster.settle();
        remove("n5", killed);

        cluster.settle();

        assertThat(shardsOn("n5")).isEmpty();
        assertThat(fullest()).isLessThanOrEqualTo(0.7);
    }

    @Test
    void aNearlyFullNodeShedsToOneThatWillBeLessFull() {
        var random = new SplittableRandom(141);
        cluster.addNodes(5, 1).settle();
        cluster.addTenants(12);
        double largest = random.nextDouble(0.5, 0.95);
        double[] others = DoubleStream.generate(() -> Math.pow(random.nextDouble(), 3))
                .limit(11)
                .toArray();
        for (int step = 1; step <= 10; step++) {
            cluster.addNodes(step == 8 ? 3 : 0, 1);
            double total = 0.55 * 7 * NODE_BYTES / 3 * step / 10;
            cluster.tenantBytes.put("t0", total * largest);
            for (int i = 0; i < others.length; i++) {
                cluster.tenantBytes.put(
                        "t" + (i + 1),
                        total
                                * (1 - largest)
                                * others[i]
                                / DoubleStream.of(others).sum());
            }
            cluster.settle();
        }

        remove("n" + random.nextInt(8), random.nextBoolean());
        cluster.settle();

        assertThat(cluster.problems()).isEmpty();
    }

    @Test
    void aFloodMovesNoNeighbourToAShardInFewerZones() {
        cluster.addNodes(2, 1, "a", "b").addNodes(1, 1, "c").settle();
        fill(12, 0.02);
        cluster.tenantBytes.put("t0", 0.5 * NODE_BYTES);

        cluster.addNodes(4, 1, "a", "b").settle();

        IntStream.range(1, 12).forEach(i -> assertIsInThreeZones("t" + i));
    }

    private void assertEveryTenantIsInThreeZones() {
        cluster.tenantBytes.keySet().forEach(this::assertIsInThreeZones);
    }

    private void assertIsInThreeZones(String tenant) {
        for (int shard : cluster.tenant(tenant).wantedShards()) {
            assertThat(cluster.catalog.group(shard).replicas())
                    .as(tenant)
                    .map(node -> cluster.catalog.node(node).info().zone())
                    .doesNotHaveDuplicates();
        }
    }

    private void fill(int tenants, double shareOfNode) {
        cluster.addTenants(tenants);
        IntStream.range(0, tenants).forEach(i -> cluster.tenantBytes.put("t" + i, shareOfNode * NODE_BYTES));
    }

    private void fillHeaps(long heapMebibytes, double shareOfNode) {
        cluster.spreadGrowth = 1.5;
        cluster.heapBytesMax = heapMebibytes << 20;
        cluster.addNodes(3, 1).settle();
        fill(1, shareOfNode);
        cluster.tenantHeapShares.put("t0", 1.0);
    }

    private void remove(String node, boolean killed) {
        if (killed) {
            cluster.health.put(node, Health.GONE);
        } else {
            cluster.catalog.apply(new Change.NodeDraining(node));
        }
    }

    private List<ShardEntry> shardsOn(String node) {
        return cluster.catalog.openShards().stream()
                .filter(shard -> shard.replicas().contains(node))
                .toList();
    }

    private double fullest() {
        return Collections.max(cluster.bytesByNode().values()) / NODE_BYTES;
    }
}
