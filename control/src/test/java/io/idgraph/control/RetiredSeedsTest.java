package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The founders are backed up, replaced by three nodes that have them as seeds, and get the backup onto their disks. */
class RetiredSeedsTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> SUCCESSORS = List.of("n3", "n4", "n5");

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @BeforeEach
    void replaceTheFounders() {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        SUCCESSORS.forEach(world::addMachine);
        start(SUCCESSORS);
        cluster.up(6);
        FOUNDERS.forEach(node -> cluster.ask("n3", admin -> admin.decommission(node)));
        cluster.awaitView("n3", 180_000, view -> view.nodes().size() == 3);
        world.runFor(90_000);
        restore.run();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 30_000})
    void anUnmarkedBackupNeverServesBesideTheSuccessors(long successorsLateMillis) {
        stop(SUCCESSORS);
        start(FOUNDERS);
        world.runFor(successorsLateMillis);
        start(SUCCESSORS);

        assertThat(world.runUntil(
                        () -> FOUNDERS.stream()
                                .anyMatch(node -> !cluster.groupsOn(node).isEmpty()),
                        60_000))
                .isFalse();
        assertThat(cluster.ask("n0", Administration::cluster).problems().toString())
                .contains("mark-restored");
        assertTheSuccessorsGoOn();
    }

    @Test
    void aMarkedOneOustsNobodyWhenOneRestartsOrANewNodeHasSeedsAmongBoth() {
        cluster.markAndStart(FOUNDERS, "word");
        world.runFor(30_000);

        stop(List.of("n3"));
        start(List.of("n3"));
        world.addMachine("n6");
        cluster.start("n6", List.of("n0", "n3"));
        world.runFor(60_000);

        assertTheSuccessorsGoOn();
        assertThat(membersSeenBy("n0")).isEqualTo(FOUNDERS);
        assertThat(cluster.problemsOf("n6")).contains("cannot tell which cluster to join");
    }

    private void assertTheSuccessorsGoOn() {
        assertThat(SUCCESSORS)
                .allSatisfy(node ->
                        assertThat(membersSeenBy(node)).containsAll(SUCCESSORS).doesNotContainAnyElementsOf(FOUNDERS));
    }

    private List<String> membersSeenBy(String node) {
        return cluster.ask(node, Administration::cluster).nodes().stream()
                .map(ClusterView.Node::id)
                .toList();
    }

    private void start(List<String> nodes) {
        nodes.forEach(node -> cluster.start(node, FOUNDERS));
    }

    private void stop(List<String> nodes) {
        nodes.forEach(node -> world.machine(node).kill());
    }
}
