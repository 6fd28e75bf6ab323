package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks go back, and no running node has seen what they lack. The group must wait, or have every write. */
class UnseenRollbackTest {
    private TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    /** So that a setup which breaks does not pass for the expected failure. */
    private static final class LostWrites extends RuntimeException {
        private static final long serialVersionUID = 1;

        LostWrites(int kept, int acknowledged) {
            super("the leader has " + kept + " of " + acknowledged + " acknowledged values");
        }
    }

    @Test
    @ExpectedToFail(value = "they look like disks after a power loss", withExceptions = LostWrites.class)
    void unmarkedSnapshotsOfEveryDiskLoseNothing() {
        List<Drive.Image> snapshots =
                ABC.stream().map(node -> cluster.drive(node).copy()).toList();
        writeAndKillAll();

        ABC.forEach(node -> cluster.rebootOnSnapshot(node, snapshots.get(ABC.indexOf(node))));

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "it looks like a machine that was paused", withExceptions = LostWrites.class)
    void norDoesAMachineThatGoesBackWithItsMemory() {
        cluster.machine("c").kill();
        Runnable goBack = snapshotWithMemory("b");
        cluster.start("b");
        writeAndKillAll();

        goBack.run();
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the operator's word is believed", withExceptions = LostWrites.class)
    void norASnapshotThatIsVouchedFor() {
        rollBackBBesideALaggingC();

        cluster.vouch();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the operator's word is believed", withExceptions = LostWrites.class)
    void norASnapshotOfATrustedDisk() {
        cluster = TestCluster.ofThree(ReplicationSettings.defaults().withTrustedDisk());

        rollBackBBesideALaggingC();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the power may as well have gone earlier", withExceptions = LostWrites.class)
    void norTwoDisksThatLieAboutTheirSyncs() {
        cluster.machine("c").kill();
        Drive.Image syncedOnA = cluster.drive("a").copy();
        Drive.Image syncedOnB = cluster.drive("b").copy();
        writeAndKillAll();

        cluster.rebootOnSnapshot("a", syncedOnA);
        cluster.rebootOnSnapshot("b", syncedOnB);
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    @Test
    void norASnapshotThatNobodyVouchesFor() {
        rollBackBBesideALaggingC();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    void norASnapshotOfAStopThatMeetsANodeWhoWasNamedAsGone() {
        Drive.Image stopped = stopBBesideDeadA();
        cluster.machine("c").kill();
        List.of("a", "b").forEach(cluster::start);
        cluster.world.runFor(20_000);
        cluster.acceptLoss(List.of("c"));
        writeAndKillAll();

        cluster.unawareOfLosses.addAll(List.of("b", "c"));
        cluster.rebootOnSnapshot("b", stopped);
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    @Test
    void orOneWhoWasReplaced() {
        Drive.Image stopped = stopBBesideDeadA();
        Runnable bringBackC = snapshotWithMemory("c");
        cluster.drive("c").wipe();
        ABC.forEach(cluster::start);
        writeAndKillAll();

        cluster.rebootOnSnapshot("b", stopped);
        bringBackC.run();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    void orOneWhoWasNamedAsGoneAndStillRuns() {
        Drive.Image stopped = stopBBesideDeadA();
        cluster.world.network().isolate(List.of("c"));
        cluster.unawareOfLosses.add("c");
        List.of("a", "b").forEach(cluster::start);
        cluster.world.runFor(20_000);
        cluster.acceptLoss(List.of("c"));
        cluster.write(3);
        cluster.machine("a").kill();

        cluster.unawareOfLosses.add("b");
        cluster.rebootOnSnapshot("b", stopped);
        cluster.world.network().heal();

        assertWaitsOrHasEveryWrite();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void norTwoSnapshotsOfWhichTheThirdNodeHasSeenLaterStates(int seed) {
        cluster = TestCluster.ofThree(seed, ReplicationSettings.defaults());
        Drive.Image ofA = cluster.drive("a").copy();
        Drive.Image ofB = cluster.drive("b").copy();
        writeWithCAndThenWithout();

        cluster.rebootOnSnapshot("a", ofA);
        cluster.rebootOnSnapshot("b", ofB);
        cluster.world.runFor(seed % 2 * 3_000L);
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
        assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.LOST_DISKS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneSuchSnapshotThatIsVouchedFor(boolean meetsCFirst) {
        Drive.Image snapshot = cluster.drive("b").copy();
        writeWithCAndThenWithout();

        cluster.rebootOnSnapshot("b", snapshot);
        if (!meetsCFirst) {
            cluster.vouch();
        }
        cluster.start("c");
        cluster.world.runFor(3_000);
        cluster.vouch();

        assertWaitsOrHasEveryWrite();
        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void norAVolumeThatItsNodeLeftForAClone() {
        cluster.machine("c").kill();
        cluster.machine("b").kill();
        Drive.Image leftBehind = cluster.drive("b").copy();
        cluster.drive("b").mountAtOtherPath();
        cluster.start("b");
        cluster.vouch();
        writeAndKillAll();

        cluster.drive("b").restore(leftBehind, true);
        cluster.drive("b").mountAtOtherPath();
        List.of("b", "c").forEach(cluster::start);

        assertWaitsOrHasEveryWrite();
        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void norOneWhoseCloneBeganBesideIt() {
        cluster.machine("c").kill();
        cluster.machine("b").kill();
        Drive.Image leftBehind = cluster.drive("b").copy();
        cluster.drive("b").mountAtOtherPath();
        cluster.drive("b").useOtherPath(true);
        cluster.start("b");
        cluster.vouch();
        writeAndKillAll();

        cluster.drive("b").restore(leftBehind, true);
        cluster.drive("b").mountAtOtherPath();
        cluster.drive("b").useOtherPath(false);
        List.of("b", "c").forEach(cluster::start);

        assertWaitsOrHasEveryWrite();
        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    @ExpectedToFail(value = "the clone's note was in another machine's memory", withExceptions = LostWrites.class)
    void norOneWhoseCloneRanOnAnotherMachine() {
        cluster.machine("c").kill();
        Runnable returnToFirstMachine = snapshotWithMemory("b");
        cluster.rebootOnSnapshot("b", cluster.drive("b").copy());
        cluster.vouch();
        writeAndKillAll();

        returnToFirstMachine.run();
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    private void writeWithCAndThenWithout() {
        cluster.write(1);
        cluster.world.runFor(6_000);
        cluster.machine("c").kill();
        writeAndKillAll();
    }

    private Drive.Image stopBBesideDeadA() {
        cluster.machine("a").kill();
        cluster.world.runFor(6_000);
        cluster.stop("b");
        return cluster.drive("b").copy();
    }

    private void rollBackBBesideALaggingC() {
        cluster.machine("c").kill();
        Drive.Image snapshot = cluster.drive("b").copy();
        writeAndKillAll();
        cluster.rebootOnSnapshot("b", snapshot);
        cluster.start("c");
    }

    /** Kills the node, and gives what starts it with the disk and the note that it has now. */
    private Runnable snapshotWithMemory(String node) {
        cluster.machine(node).kill();
        Drive.Image snapshot = cluster.drive(node).copy();
        byte[] note = cluster.drive(node).note();
        return () -> {
            cluster.drive(node).restore(snapshot, true);
            cluster.machine(node).start().disk().note(note);
            cluster.machine(node).kill();
            cluster.start(node);
        };
    }

    private void writeAndKillAll() {
        cluster.write(3);
        ABC.forEach(node -> cluster.machine(node).kill());
    }

    private void assertWaitsOrHasEveryWrite() {
        cluster.world.runFor(20_000);
        int acknowledged = cluster.history(0).size();
        for (String leader : cluster.leaders(0)) {
            int kept = cluster.ledger(leader, 0).size();
            if (kept < acknowledged) {
                throw new LostWrites(kept, acknowledged);
            }
        }
    }
}
