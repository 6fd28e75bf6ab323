package io.idgraph.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.catalog.Change;
import io.idgraph.platform.LoopIds;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with several loops. The paper cluster fails any wish that puts two of a shard's replicas on one of them. */
class LargeNodesTest {
    private final PaperCluster cluster = new PaperCluster();

    @Test
    void twoNodesMakeNoShardHoweverLargeTheyAre() {
        cluster.addLargeNodes(8, 8).settle();

        assertThat(cluster.catalog.openShards()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"4 4 4", "16 16 16", "24 1 1", "8 8 4 2 1", "4 4 4 4 4 4 4 4 4 4 4 4 4"})
    void everyCellKeepsThreeMachinesWhileTenantsGrow(String loops) {
        cluster.addLargeNodes(
                Arrays.stream(loops.split(" ")).mapToInt(Integer::parseInt).toArray());
        cluster.settle();
        cluster.addTenants(100);
        cluster.setZipfTotals(4.0 * PaperCluster.GIB, 300_000);
        cluster.settle();

        assertThat(cluster.cells().values())
                .allSatisfy(
                        cell -> assertThat(cell.stream().map(LoopIds::nodeOf).distinct())
                                .hasSizeGreaterThan(2));
        assertThat(cluster.catalog.openShards()).hasSizeGreaterThanOrEqualTo(cluster.health.size());
    }

    @Test
    void loopsThatJoinLateGetTheirShare() {
        List<String> nodes = List.of("a", "b", "c");
        nodes.forEach(node -> cluster.join(node, 1));
        cluster.settle();
        nodes.forEach(node -> cluster.join(node, 4));
        cluster.settle();

        assertThat(cluster.byNode(_ -> 1).values())
                .hasSize(12)
                .allSatisfy(count -> assertThat(count).isBetween(2.0, 4.0));
    }

    @Test
    void aNodeIsDecommissionedWholeAndOnlyIfThreeRemain() {
        List.of("a", "b", "c", "d").forEach(node -> cluster.join(node, 4));
        cluster.settle();

        cluster.catalog.apply(new Change.NodeDraining("d"));
        cluster.catalog.apply(new Change.NodeDraining("c"));
        cluster.settle();

        assertThat(cluster.catalog.nodes())
                .allSatisfy(
                        loop -> assertThat(loop.isRetired()).isEqualTo(loop.id().startsWith("d")));
    }

    @Test
    void aDeadNodeWithNoSuccessorIsReported() {
        List.of("a", "b", "c").forEach(node -> cluster.join(node, 4));
        cluster.settle();
        cluster.catalog.loopsOf("c").forEach(loop -> cluster.health.put(loop, Health.GONE));

        assertThat(cluster.repair()).noneMatch(Change.ReplicasWanted.class::isInstance);
        assertThat(Planner.problems(cluster.catalog, cluster.observe(), cluster.settings))
                .isNotEmpty()
                .allSatisfy(problem -> assertThat(problem.message()).startsWith("c is gone"));
    }

    @Test
    void aNodeThatComesBackSmallerTakesItsReplicasIntoTheLoopsThatAreLeft() {
        List.of("a", "b", "c").forEach(node -> cluster.join(node, 4));
        cluster.settle();
        cluster.catalog.loopsOf("c").forEach(loop -> cluster.health.put(loop, Health.DOWN));

        cluster.join("c", 2);
        cluster.settle();

        assertThat(cluster.catalog.nodes())
                .filteredOn(loop -> loop.isRetired())
                .map(loop -> loop.id())
                .containsExactly("c~2", "c~3");
    }
}
