package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Who leads when a node stops, starts or slows down. Times are simulated. */
class HandoverTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aRetiringNodeHandsOverAtOnceAndNeverLeadsAgain() {
        cluster.world.runFor(1000);
        CompletableFuture<Object> underWay = cluster.propose("a", 0, 10);
        cluster.world.runFor(1);

        cluster.host("a").retire();
        cluster.world.runFor(30);

        assertThat(underWay).isCompleted();
        assertThat(cluster.leaders(0)).hasSize(1).doesNotContain("a");
        String successor = cluster.awaitLeader(0);
        cluster.group(successor, 0).transferLeadership("a");
        cluster.write(1);
        cluster.awaitAgreement();
        cluster.machine(successor).kill();
        cluster.write(1);
        assertThat(cluster.leaders(0)).doesNotContain("a");
    }

    @Test
    void aRetiringNodeSharesItsGroupsAmongItsPeers() {
        List<Integer> groups = List.of(0, cluster.addGroup(), cluster.addGroup(), cluster.addGroup());
        groups.forEach(id -> cluster.write(id, 1, 0));
        cluster.world.runFor(2000);
        groups.forEach(id -> cluster.group(cluster.awaitLeader(id), id).transferLeadership("a"));
        cluster.world.runFor(2000);
        assertThat(groups).map(cluster::awaitLeader).containsOnly("a");

        cluster.host("a").retire();
        cluster.world.runFor(30);

        assertThat(groups).flatMap(cluster::leaders).containsExactlyInAnyOrder("b", "b", "c", "c");
    }

    @Test
    void aRetiringNodeLeadsOnWhileNobodyCanTakeOver() {
        cluster.host("b").retire();
        cluster.host("c").retire();
        cluster.world.runFor(1000);

        cluster.host("a").retire();
        cluster.write(5);

        assertThat(cluster.leaders(0)).containsExactly("a");
    }

    @Test
    void aLeaderThatIsStarvedOfCpuHandsOverWithinSecondsAndGetsNothingBackUntilItIsWell() {
        cluster.world.runFor(1000);
        cluster.machine("a").stealCpu(1000);
        cluster.world.runFor(3000);

        assertThat(cluster.leaders(0)).hasSize(1).doesNotContain("a");
        String successor = cluster.awaitLeader(0);
        cluster.group(successor, 0).transferLeadership("a");
        cluster.world.runFor(500);
        assertThat(cluster.leaders(0)).containsExactly(successor);

        cluster.machine("a").setTaskMicros(Machine.USUAL_TASK_MICROS);
        cluster.world.runFor(25_000);
        cluster.group(successor, 0).transferLeadership("a");
        cluster.world.runFor(5_000);
        assertThat(cluster.leaders(0)).containsExactly("a");
    }

    @Test
    void butNotForAHiccupNorIfItsPeersAreStarvedToo() {
        cluster.world.runFor(1000);
        cluster.machine("a").stealCpu(1000);
        cluster.world.runFor(900);
        cluster.machine("a").setTaskMicros(Machine.USUAL_TASK_MICROS);
        cluster.world.runFor(5000);
        assertThat(cluster.leaders(0)).containsExactly("a");

        cluster.nodes.forEach(node -> cluster.machine(node).stealCpu(1000));
        for (int second = 0; second < 30; second++) {
            cluster.world.runFor(1000);
            assertThat(cluster.leaders(0)).containsExactly("a");
        }
    }

    @Test
    void aNodeIsHandedNoGroupWhileItLoadsAnother() {
        int large = cluster.addGroup();
        cluster.write(large, 3000, 0);
        cluster.awaitAgreement();
        cluster.machine("b").kill();
        cluster.start("b");
        cluster.await("b's log", () -> cluster.host("b").self() != null);
        cluster.machine("b").setTaskMicros(3000);

        while (cluster.host("b").isLoading()) {
            assertThat(cluster.leaders(0)).containsExactly("a");
            cluster.group("a", 0).transferLeadership("b");
            cluster.world.runFor(10);
        }

        assertThat(cluster.group("b", large)).isNotNull();
    }

    @Test
    void aSlowDiskLosesItsGroupAndGetsItBackOnlyOnceItIsFast() {
        cluster.drive("a").setSyncMicros(10_000, 20_000);
        writeFor(2000);
        String successor = cluster.awaitLeader(0);
        assertThat(successor).isNotEqualTo("a");

        cluster.group(successor, 0).transferLeadership("a");
        writeFor(500);
        assertThat(cluster.leaders(0)).containsExactly(successor);

        cluster.drive("a").mend();
        writeFor(2000);
        cluster.lead("a");
    }

    @Test
    void aBusyLoopIsNotTakenForASlowDisk() {
        cluster.machine("a").setTaskMicros(4000);

        for (int i = 0; i < 25; i++) {
            writeFor(200);
            assertThat(cluster.leaders(0)).containsExactly("a");
        }
    }

    @Test
    void disksThatAreAllSlowKeepTheirLeader() {
        cluster.nodes.forEach(node -> cluster.drive(node).setSyncMicros(10_000, 60_000));

        for (int i = 0; i < 100; i++) {
            writeFor(200);
            assertThat(cluster.leaders(0)).containsExactly("a");
        }
    }

    private void writeFor(long millis) {
        for (long end = cluster.world.millis() + millis; cluster.world.millis() < end; ) {
            cluster.write(1);
        }
    }
}
