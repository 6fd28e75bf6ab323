package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore is begun again, or called off, before every node has gone on. */
class UnfinishedRestoreTest extends MarkedNodesFixture {
    @ParameterizedTest
    @CsvSource({"0, 1", "20000, 1", "20000, 2"})
    void aNodeThatMissedThePlanGathersWithTheOthersWhenAllAreMarkedAgain(long othersRunMillis, int marks) {
        found(1, FOUNDERS);
        cluster.markAndStart(FOUNDERS, "word");
        assertThat(world.runUntil(() -> !cluster.control("n0").identity().isSealed(), 10_000))
                .isTrue();
        assertThat(cluster.control("n2").identity().isSealed()).isTrue();
        world.machine("n2").kill();
        world.runFor(othersRunMillis);

        for (int i = 0; i < marks; i++) {
            cluster.markAndStart(FOUNDERS, "again");
            world.runFor(1_000);
        }

        assertRestored(FOUNDERS);
    }

    @Test
    void oneThatThePlanLeftOutDoesNot() {
        List<String> nodes = NODES.subList(0, 4);
        found(1, nodes);
        world.machine("n3").kill();
        cluster.markAndStart(FOUNDERS, "word");
        giveUp("n0", "n3");
        assertRestored(FOUNDERS);
        cluster.markAndStart(List.of("n3"), "word");
        world.runFor(5_000);

        cluster.markAndStart(nodes, "word");
        world.runFor(30_000);

        assertThat(cluster.objection("n0", "n3").reason()).contains("not marked for the same restore");
        assertThat(cluster.control("n3").identity().isSealed()).isTrue();
    }

    @Test
    void nodesWhoseMarkedCopiesOnlyWaitedServeAgainOnTheirOwnDisks() {
        found(1, FOUNDERS);
        List<String> two = List.of("n1", "n2");
        two.forEach(node -> world.machine(node).kill());
        for (String node : two) {
            Drive drive = world.machine(node).drive();
            Drive.Image own = drive.copy();
            drive.restore(own, false);
            cluster.markAndStart(List.of(node), "word");
            world.runFor(10_000);
            world.machine(node).kill();
            drive.restore(own, true);
        }

        two.forEach(cluster::start);

        cluster.awaitServing(FOUNDERS);
        assertThat(cluster.idOf("n1")).isEqualTo(source);
    }
}
