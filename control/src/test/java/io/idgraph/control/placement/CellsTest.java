package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Member;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellsTest {
    @Test
    void aVeryWideTenantsHomeGetsItsNodesToItselfEvenWhileIdle() {
        var wide = new PaperCluster().addNodes(60, 2);
        wide.settle();
        wide.addTenants(1, 59);
        wide.addTenants(200);
        wide.settle();
        wide.setZipfTotals(40e9, 0);
        wide.settle();

        assertThat(wide.catalog.group(wide.tenant("t0").home()).replicas())
                .map(wide.byNode(_ -> 1)::get)
                .containsOnly(1.0);
    }

    @Test
    void aWideTenantKeepsItsSlicesWhenItsCellGrowsAndSplits() {
        var growing = new PaperCluster().addNodes(60, 2);
        growing.settle();
        growing.addTenants(1, 59);
        growing.settle();
        growing.setZipfTotals(12e9, 0);
        List<Integer> slices = growing.tenant("t0").wantedShards();

        for (int joined = 0; joined < 140; joined += 7) {
            growing.addNodes(7, 2).round();
        }
        growing.settle();

        assertThat(growing.cells()).hasSizeGreaterThan(5);
        assertThat(growing.cellsOf(growing.tenant("t0"))).hasSize(1);
        assertThat(growing.tenant("t0").wantedShards()).isEqualTo(slices);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 200})
    void tenantsThatAskForPartitionsLeaveNoCellWithManyMoreSlicesThanOthers(int nodes) {
        var large = new PaperCluster().addNodes(nodes, 2);
        large.settle();
        for (int rank = 1; rank <= 24; rank++) {
            large.addTenants(1, Math.max(2, (int) Math.ceil(0.3 * nodes * Math.pow(rank, -1.06))));
            large.settle();
        }

        Map<Integer, Integer> slices = new HashMap<>();
        large.catalog
                .tenants()
                .forEach(tenant -> tenant.entry()
                        .wantedShards()
                        .forEach(shard -> slices.merge(large.catalog.cells().ofShard(shard), 1, Integer::sum)));
        double average = slices.values().stream().mapToDouble(count -> count).sum() / nodes;
        large.cells()
                .forEach((cell, members) ->
                        assertThat(slices.get(cell) / average).isLessThan(1.25 * members.size()));
    }

    private final PaperCluster cluster = new PaperCluster();

    @Test
    void aClusterIsOneCellUpToEighteenNodesHoweverItGotThere() {
        cluster.addNodes(18, 2, "a", "b", "c").settle();
        addFieldTenants(240, 20e9, 100_000);
        assertThat(cluster.cells()).hasSize(1);

        cluster.addNodes(6, 2, "a", "b", "c").settle();
        assertThat(cluster.cells().values()).extracting(List::size).containsExactly(12, 12);
        assertInCells();

        IntStream.range(0, 6).forEach(node -> cluster.catalog.apply(new Change.NodeDraining("n" + node)));
        cluster.settle();
        assertThat(cluster.cells()).hasSize(1);
        assertInCells();
    }

    @Test
    void cellsFormAsNodesComeOneByOneAndEachHasEveryZone() {
        cluster.addNodes(3, 2, "a", "b", "c").settle();
        addFieldTenants(300, 3e9, 30_000);
        for (int node = 3; node < 80; node++) {
            cluster.addNodes(1, 2, "" + (char) ('a' + node % 3)).settle();
            assertInCells();
        }

        assertThat(cluster.cells().values())
                .allSatisfy(nodes -> assertThat(nodes).hasSizeBetween(9, 18));
        assertThat(cluster.catalog.openShards()).hasSizeBetween(80, 84);
        assertZonesApart();
    }

    @Test
    void cellsMixWhenZonesComeOneAfterAnother() {
        cluster.addNodes(30, 1, "a").settle();
        addFieldTenants(100, 3e9, 0);

        cluster.addNodes(20, 1, "b").settle();
        cluster.addNodes(20, 1, "c").settle();

        assertInCells();
        assertZonesApart();
    }

    @Test
    void aCellGrowsWithItsLargestTenant() {
        cluster.addNodes(70, 2).settle();
        cluster.addTenants(50);
        for (int gigabytes = 1; gigabytes <= 40; gigabytes++) {
            cluster.tenantBytes.put("t0", gigabytes * 1e9);
            cluster.round();
            assertThat(Collections.max(cluster.bytesByNode().values())).isLessThan(0.7 * 8 * PaperCluster.GIB);
        }
        cluster.settle();

        assertInCells();
        assertThat(cluster.cells()
                        .get(cluster.cellsOf(cluster.tenant("t0")).iterator().next()))
                .hasSizeBetween(34, 51);
        assertThat(cluster.cells()).hasSizeGreaterThan(1);
    }

    @Test
    void aCellThatLosesMostOfItsNodesHealsAndJoinsAnother() {
        cluster.addNodes(42, 2).settle();
        addFieldTenants(400, 20e9, 0);

        for (String node : cluster.cells().get(1).subList(0, 10)) {
            cluster.health.put(node, Health.GONE);
            cluster.settle();
            assertThat(cluster.catalog.openShards())
                    .noneMatch(shard -> shard.replicas().contains(node));
            assertInCells();
        }

        assertThat(cluster.cells().values())
                .allSatisfy(nodes -> assertThat(nodes).hasSizeBetween(6, 20));
    }

    @Test
    void aFullClusterThatHadNoCellsMovesIntoThemWithoutOverfillingANode() {
        var random = new SplittableRandom(1);
        cluster.addNodes(100, 2);
        for (int id = 1; id <= 200; id++) {
            // As release 0.2.0 left it: two shards for each node, and tenants all over.
            List<Member> founders = IntStream.of(id, id * 7 + 1, id * 13 + 2)
                    .mapToObj(node -> new Member("n" + node % 100, 1))
                    .toList();
            ShardEntry shard = ShardEntry.foundedBy(id, founders);
            cluster.catalog.apply(new Change.ShardCreated(shard));
            cluster.catalog.apply(new Change.ReplicasSeen(id, shard.wanted()));
        }
        cluster.addTenants(1_200);
        cluster.setZipfTotals(100e9, 700_000);
        for (int rank = 0; rank < 12; rank++) {
            TenantEntry tenant = cluster.tenant("t" + rank);
            List<Integer> slices = random.ints(1, 201)
                    .distinct()
                    .limit(48 / (rank + 1))
                    .boxed()
                    .toList();
            cluster.catalog.apply(new Change.PlacementWanted(tenant.id(), tenant.home(), slices));
        }
        double limit = Math.max(
                0.7 * 8 * PaperCluster.GIB,
                Collections.max(cluster.bytesByNode().values()));

        int rounds = 0;
        while (cluster.round()) {
            assertThat(Collections.max(cluster.bytesByNode().values())).isLessThanOrEqualTo(limit);
            assertThat(++rounds).isLessThan(500);
        }

        System.out.printf(
                "%d rounds, %d replica moves, %d tenant moves, cells of %s%n",
                rounds,
                cluster.replicaMoves,
                cluster.tenantMoves,
                cluster.cells().values().stream().map(List::size).toList());
        assertThat(cluster.cells()).hasSizeGreaterThan(3);
        assertInCells();
    }

    private void addFieldTenants(int count, double bytes, double eventsPerSecond) {
        cluster.addTenants(count);
        cluster.setZipfTotals(bytes, eventsPerSecond);
        cluster.settle();
    }

    private void assertInCells() {
        assertThat(cluster.catalog.tenants())
                .allSatisfy(
                        tenant -> assertThat(cluster.cellsOf(tenant.entry())).hasSize(1));
    }

    private void assertZonesApart() {
        assertThat(cluster.catalog.openShards())
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .extracting(node -> cluster.catalog.node(node).info().zone())
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }
}
