package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Member;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CellsTest {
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
    void aZoneThatReturnsNodeByNodeIsSharedOutAgain() {
        cluster.addNodes(27, 1, "a", "b", "c").settle();
        List<String> zone =
                IntStream.range(0, 9).mapToObj(i -> "n" + (3 * i + 2)).toList();
        zone.forEach(node -> cluster.health.put(node, Health.GONE));
        cluster.settle();

        for (String node : zone) {
            cluster.health.put(node, Health.UP);
            cluster.settle();
        }

        assertThat(cluster.cells().values())
                .hasSize(2)
                .allSatisfy(
                        nodes -> assertThat(nodes).filteredOn(zone::contains).hasSizeGreaterThan(2));
    }

    @Test
    void cellsTradeNodesWhenOneIsLeftWithLittleOfAZone() {
        cluster.addNodes(36, 1, "a", "b", "c").settle();
        addFieldTenants(100, 3e9, 0);
        Predicate<String> inC = node -> cluster.catalog.node(node).info().zone().equals("c");
        cluster.cells().get(1).stream().filter(inC).skip(1).forEach(node -> cluster.health.put(node, Health.GONE));

        cluster.settle();

        assertThat(cluster.cells().values())
                .allSatisfy(nodes -> assertThat(nodes).filteredOn(inC).hasSizeGreaterThan(1));
        assertInCells();
        assertZonesApart();
    }

    @Test
    void aSplitThatLeavesOnePartWithoutASmallZoneIsNotUndone() {
        cluster.addNodes(3, 1, "a", "b", "c").settle();
        cluster.addTenants(1);
        cluster.catalog.apply(new Change.TenantAsked("t0", 0, 0, 28));
        cluster.settle();

        cluster.addNodes(1, 1, "c").addNodes(7, 1, "b").addNodes(16, 1, "a").settle();

        assertThat(cluster.cells()).hasSize(2);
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
