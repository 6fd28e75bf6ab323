package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.platform.LoopIds;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LargeNodesTest {
    private final PaperCluster cluster = new PaperCluster();

    @Test
    void eachLoopOfThreeMachinesHoldsThreeReplicasAndLeadsOne() {
        settle(cluster.addLargeNodes(3, 4));

        assertThat(cluster.byNode(_ -> 1).values()).hasSize(12).containsOnly(3.0);
        assertThat(cluster.leadersByNode().values()).containsOnly(1.0);
    }

    @Test
    void twoMachinesFoundNoShardHoweverManyLoopsTheyRun() {
        settle(cluster.addLargeNodes(2, 4));

        assertThat(cluster.catalog.openShards()).isEmpty();
    }

    @Test
    void theLostThirdMachineIsNotRebuiltOnTheOtherTwo() {
        settle(cluster.addLargeNodes(3, 4));
        cluster.replicaMoves = 0;
        lose("n0");
        settle(cluster);

        assertThat(cluster.replicaMoves).isZero();
        assertThat(cluster.catalog.canSpareNode()).isFalse();
    }

    @Test
    void aLostMachineIsRebuiltEvenWithinOneZone() {
        settle(cluster.addLargeNodes(4, 3, "east"));
        lose("n0");
        settle(cluster);

        assertThat(cluster.catalog.openShards())
                .noneMatch(shard -> LoopIds.nodesOf(shard.replicas()).contains("n0"));
    }

    @Test
    void machinesThatGainLoopsInTurnEndUpEven() {
        settle(cluster.addLargeNodes(3, 1));
        for (String node : List.of("n0", "n1", "n2")) {
            cluster.runLoops(node, 4, "");
            settle(cluster);
        }

        assertThat(cluster.byNode(_ -> 1).values()).hasSize(12).allMatch(count -> count >= 2 && count <= 4);
    }

    @Test
    void aDecommissionTakesAllOfANodesLoops() {
        settle(cluster.addLargeNodes(4, 3));
        cluster.catalog.apply(new Change.NodeDraining("n0"));
        settle(cluster);

        assertThat(cluster.catalog.nodes().stream().filter(NodeEntry::isRetired).map(NodeEntry::id))
                .containsExactly("n0", "n0~1", "n0~2");
    }

    @Test
    void aTenantIsSpreadFromTwoGibibytesAndNotAgainAtOnce() {
        settle(cluster.addLargeNodes(8, 6));
        cluster.addTenants(1);
        cluster.tenantBytes.put("t0", 1.9 * PaperCluster.GIB);
        settle(cluster);
        assertThat(cluster.tenant("t0").wantedShards()).hasSize(1);

        cluster.tenantBytes.put("t0", 2.1 * PaperCluster.GIB);
        settle(cluster);
        List<Integer> slices = cluster.tenant("t0").wantedShards();
        assertThat(slices).hasSizeGreaterThan(1);

        // Its lookup entries have now been made, and it has grown a little.
        cluster.tenantBytes.put("t0", 2.1 * 1.5 * 1.2 * PaperCluster.GIB);
        settle(cluster);
        assertThat(cluster.tenant("t0").wantedShards()).hasSameSizeAs(slices);
    }

    @Test
    void oneLoopMayHoldAWholeTenantOfMoreThanItsShare() {
        cluster.bytesPerLoop = PaperCluster.GIB;
        settle(cluster.addLargeNodes(6, 4));
        cluster.addTenants(1);
        cluster.tenantBytes.put("t0", 1.25 * PaperCluster.GIB);
        settle(cluster);
        String lost = LoopIds.nodeOf(
                cluster.catalog.group(cluster.tenant("t0").home()).replicas().getFirst());
        lose(lost);
        settle(cluster);

        assertThat(cluster.tenant("t0").wantedShards()).hasSize(1);
        assertThat(LoopIds.nodesOf(
                        cluster.catalog.group(cluster.tenant("t0").home()).replicas()))
                .doesNotContain(lost);
    }

    @Test
    void cellsHoldWholeMachinesAndNoMachineIsOverfilled() {
        settle(cluster.addLargeNodes(24, 2, "a", "b", "c"));
        cluster.addTenants(300);
        cluster.setZipfTotals(24.0 * PaperCluster.GIB, 100_000);
        settle(cluster);

        assertThat(cluster.cells().values())
                .hasSize(2)
                .allMatch(loops -> LoopIds.nodesOf(loops).size() == 12);
        Map<String, Double> bytes = new TreeMap<>();
        cluster.bytesByNode().forEach((loop, held) -> bytes.merge(LoopIds.nodeOf(loop), held, Double::sum));
        assertThat(bytes.values()).allMatch(held -> held < 0.7 * 8 * PaperCluster.GIB);
    }

    private void lose(String node) {
        cluster.health.replaceAll((loop, was) -> LoopIds.shareNode(loop, node) ? Health.GONE : was);
    }

    private static void settle(PaperCluster cluster) {
        cluster.settle();
        assertThat(cluster.catalog.openShards())
                .allMatch(shard -> LoopIds.nodesOf(shard.replicas()).size() == 3);
    }
}
