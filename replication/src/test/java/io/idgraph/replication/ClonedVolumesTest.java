package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Disk;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unmarked clones of every volume run on the same machines, and then the originals start. */
class ClonedVolumesTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
    private List<Drive.Image> volumes = List.of();

    @BeforeEach
    void cloneVolumes() {
        stopAndClone();
    }

    private void stopAndClone() {
        cluster.write(1);
        ABC.forEach(node -> cluster.machine(node).kill());
        volumes = ABC.stream().map(node -> cluster.drive(node).copy()).toList();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true"})
    void aRehearsalBesideTheOriginalsDoesNotStallThem(boolean beganBesideThem, boolean stillRuns) {
        startAtOtherPaths(beganBesideThem);

        startAtOtherPaths(stillRuns);

        cluster.write(1);
    }

    @Test
    void norDoesOneWhileTheyAreStopped() {
        startAtOtherPaths(false);

        startAtOtherPaths(false);

        cluster.write(1);
    }

    @Test
    void volumesThatTheClusterHasLeftDoNotServe() {
        assertNoLeaderAfterAMoveAndAReturn();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void norDoTheyIfOneCloneMissedTheWrites(String laggard) {
        startAtOtherPaths(false);
        cluster.machine(laggard).kill();
        cluster.write(3);

        startAtOtherPaths(false);

        assertThat(cluster.leaders(0)).isEmpty();
    }

    @Test
    void norIfTheClonesHaveRestartedSince() {
        startAtOtherPaths(false);
        cluster.write(3);
        ABC.forEach(node -> cluster.machine(node).kill());
        ABC.forEach(cluster::start);
        cluster.world.runFor(20_000);

        startAtOtherPaths(false);

        assertThat(cluster.leaders(0)).isEmpty();
    }

    private void assertNoLeaderAfterAMoveAndAReturn() {
        startAtOtherPaths(false);
        cluster.write(3);

        startAtOtherPaths(false);

        assertThat(cluster.leaders(0)).isEmpty();
    }

    @Test
    void norDoTheyIfTheyHaveOnceRunBesideARehearsal() {
        for (String node : ABC) {
            cluster.drive(node).mountAtOtherPath();
            cluster.drive(node).useOtherPath(true);
            cluster.start(node);
        }
        stopAndClone();
        for (String node : ABC) {
            cluster.drive(node).mountAtOtherPath();
            cluster.machine(node).start().disk().note(new byte[Disk.NOTE_BYTES]); // The rehearsal's clone is deleted.
            cluster.drive(node).mountAtOtherPath();
        }

        assertNoLeaderAfterAMoveAndAReturn();
    }

    private void startAtOtherPaths(boolean isEachTwinInUse) {
        ABC.forEach(node -> cluster.machine(node).kill());
        for (String node : ABC) {
            cluster.drive(node).restore(volumes.get(ABC.indexOf(node)), true);
            cluster.drive(node).mountAtOtherPath();
            cluster.drive(node).useOtherPath(isEachTwinInUse);
            cluster.start(node);
        }
        cluster.world.runFor(20_000);
    }
}
