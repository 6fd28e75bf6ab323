package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Disk;
import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What shows that a disk went back is kept and used, and what does not is not held against it. */
class DiskEvidenceTest {
    private static final long DAY_MILLIS = 86_400_000;

    private static final ReplicationSettings TRUSTING =
            ReplicationSettings.tiny().withTrustedDisk();

    private TestCluster cluster = TestCluster.ofThree(TRUSTING);

    @Test
    void aCopyThatIsStartedTwiceFoundsNoGroupThatItOnceHeld() {
        Drive.Image old = cluster.drive("b").copy();
        int id = cluster.addGroup();
        cluster.write(id, 1, 0);
        cluster.awaitAgreement();
        writeWithoutCAndStop(id);
        cluster.drive("b").restore(old, false);
        cluster.unawareOfGroups.add("b");
        cluster.start("b");
        cluster.world.runFor(1000);
        cluster.machine("b").kill();
        cluster.unawareOfGroups.clear();

        cluster.start("b");
        cluster.start("c");

        assertThat(cluster.world.runUntil(() -> !cluster.leaders(id).isEmpty(), 10_000))
                .isFalse();
        cluster.start("a");
        cluster.awaitAgreement();
    }

    @Test
    void aDirectoryIsOldIfItsNodeHasSinceRunOnAnotherAtThatPath() {
        cluster.machine("b").kill();
        Drive.Image volume = cluster.drive("b").copy();
        cluster.drive("b").wipe();
        cluster.machine("c").kill();
        Drive.Image laggard = cluster.drive("c").copy();
        byte[] noteOfC = noteOf("c");
        cluster.start("b");
        cluster.start("c");
        cluster.awaitAgreement();
        writeWithoutCAndStop(0);

        cluster.drive("b").restore(volume, true);
        // So that only b's note knows of the other directory.
        cluster.drive("c").restore(laggard, true);
        setNote("c", noteOfC);

        cluster.start("b");
        cluster.start("c");
        assertThat(cluster.world.runUntil(() -> !cluster.leaders(0).isEmpty() || cluster.group("b", 0) != null, 20_000))
                .as("serving without a")
                .isFalse();
        cluster.start("a");
        cluster.world.runFor(5_000);
        cluster.acceptLoss(List.of()); // a may notice that c has gone back too.
        cluster.awaitAgreement();
        cluster.write(1);
    }

    @Test
    void butNotIfAnotherNodeHas() {
        ABC.forEach(node -> cluster.machine(node).kill());
        byte[] noteOfB = noteOf("b");
        setNote("b", noteOf("c"));
        setNote("c", noteOfB);

        cluster.start("b");
        cluster.start("c");

        cluster.write(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 1", "true, 3"})
    void aDiskThatGoesBackWithItsNoteIsCaughtByAPeerThatKnewALaterRun(boolean hadMoved, int starts) {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("b").kill();
        Drive.Image leftBehind = cluster.drive("b").copy();
        byte[] note = noteOf("b");
        cluster.drive("b").restore(leftBehind, !hadMoved);
        cluster.start("b");
        cluster.awaitAgreement();
        cluster.world.runFor(1000);
        cluster.lead("b");
        writeWithoutCAndStop(0);

        cluster.drive("b").restore(leftBehind, true);
        setNote("b", note);
        for (int i = 0; i < starts; i++) {
            cluster.machine("b").kill();
            cluster.start("b");
            cluster.world.runFor(100);
        }
        cluster.start("c");
        cluster.world.runFor(1000);

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void soIsOneWhoseSnapshotWasTakenEarlierInTheRunThatThePeerKnew() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.lead("b");

        assertNoticesThatBWentBackWithItsNote();
    }

    @Test
    void soIsAFollowerThatOnlyTheOtherFollowerIsLeftToKnow() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());

        assertNoticesThatBWentBackWithItsNote();
    }

    @Test
    void rebootedDisksThatAPeerKnewUnderAFastClockAreNotTakenForOldInARestore() {
        for (int seed = 0; seed < 20; seed++) {
            sendBAndCBackFromLaterRuns(seed, DAY_MILLIS, false);

            cluster.restore(List.of("a", "b", "c"));
            cluster.world.runFor(20_000);

            assertThat(cluster.stalls()).isEmpty();
            cluster.write(1);
        }
    }

    /** They outlived a, which so cannot know that it has every write. */
    @ParameterizedTest
    @ValueSource(longs = {0, DAY_MILLIS})
    void withoutARestoreTheyWaitWhateverTheClockSaid(long fastMillis) {
        for (int seed = 0; seed < 20; seed++) {
            sendBAndCBackFromLaterRuns(seed, fastMillis, false);
            ABC.forEach(cluster::start);
            cluster.world.runFor(20_000);

            assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.LOST_DISKS);
        }
    }

    @Test
    void disksThatGoBackWithTheirNotesAreTakenForOldEvenAfterAFastClock() {
        sendBAndCBackFromLaterRuns(1, DAY_MILLIS, true);

        List.of("a", "b").forEach(cluster::start);
        cluster.world.runFor(10_000);

        assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.LOST_DISKS);
    }

    @Test
    void aMachineWhoseClockWentBackWithItIsStillTakenForOld() {
        sendBAndCBackFromLaterRuns(1, 0, true);

        List.of("a", "b").forEach(cluster::start);
        cluster.world.runFor(10_000);

        assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.LOST_DISKS);
    }

    /** Two worlds from one seed are the same machine up to its snapshot, memory included. */
    @Test
    void aRunningMachineThatGoesBackDoesNotCatchUpByRecordingWhatItHadCommitted() {
        TestCluster lost = withCommitsThatNoProgressCounts();
        TestCluster restored = withCommitsThatNoProgressCounts();

        for (int i = 0; i < 50; i++) {
            lost.write(1);
            lost.world.runFor(100);
        }
        restored.drop((to, _) -> to.equals("b"));
        restored.world.runFor(10_000);

        assertThat(restored.runOf("b").number()).isEqualTo(lost.runOf("b").number());
        assertThat(restored.runOf("b").follows(lost.runOf("b").point())).isFalse();
    }

    @Test
    void oneWhoseSnapshotWasTakenAfterThatPeerHadStoppedIsHarmlessOnceItsMachineReboots() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("c").kill();
        cluster.machine("b").kill();
        Drive.Image snapshot = cluster.drive("b").copy();
        byte[] note = noteOf("b");
        cluster.start("b");
        writeWithoutCAndStop(0);

        cluster.drive("b").restore(snapshot, true);
        setNote("b", note);
        cluster.machine("b").losePower();
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aNodeInWhoseNameAnotherHasSpokenCountsOnlyAfterARollCall() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("c").kill();

        cluster.host("b").giveUpProof();

        cluster.world.runFor(5_000);
        cluster.assertServesNothing("a", "b");
        cluster.start("c");
        cluster.write(1);
    }

    @Test
    void runsThatAPeerMissedCostNoProof() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("c").kill();
        cluster.restartTwiceUnheard("b");
        cluster.machine("b").kill();
        cluster.machine("a").kill();

        cluster.start("b");
        cluster.start("c");

        cluster.write(1);
    }

    @Test
    void checkpointsOutliveAMissingLog() throws IOException {
        cluster.write(0, 100, 1000);
        cluster.world.runFor(6000);
        for (String node : ABC) {
            cluster.machine(node).kill();
            Disk disk = cluster.machine(node).start().disk();
            for (String name : disk.list()) {
                if (name.startsWith("log-")) {
                    disk.delete(name);
                }
            }
            cluster.machine(node).kill();
        }
        ABC.forEach(cluster::start);
        cluster.await("a stall", () -> !cluster.stalls().isEmpty());

        cluster.acceptLoss(List.of());

        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isGreaterThan(50);
    }

    @Test
    void killsWhileStartingAreNoReboot() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("c").kill();
        cluster.machine("b").kill();
        for (int i = 0; i < 3; i++) {
            String newest = newestSegmentOfB();
            cluster.start("b");
            cluster.await("a new segment", () -> !newestSegmentOfB().equals(newest));
            cluster.machine("b").kill();
        }

        cluster.start("b");

        cluster.write(1);
    }

    @Test
    void aFounderThatWasStillGettingItsCopyHasForgottenNothing() {
        cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.unawareOfGroups.add("c");
        int id = cluster.addGroup();
        cluster.drop((to, message) -> to.equals("c") && message instanceof Message.CheckpointChunk);
        cluster.write(id, 3, 0);
        cluster.drop((to, message) -> to.equals("c") && message instanceof Message.Pulled);
        cluster.await(
                "a fetched checkpoint", () -> cluster.drive("c").fileNames().contains("checkpoint-" + id));
        cluster.drive("c").setSyncMicros(100_000, 100_000);
        cluster.await("its record", () -> cluster.ledger("c", id) != null);
        cluster.machine("c").losePower();
        cluster.drive("c").mend();
        cluster.machine("b").kill();
        cluster.drive("b").wipe();
        cluster.drop((_, _) -> false);
        cluster.unawareOfGroups.clear();

        cluster.start("b");
        cluster.start("c");

        cluster.awaitAgreement();
    }

    private static TestCluster withCommitsThatNoProgressCounts() {
        TestCluster world = TestCluster.ofThree(ReplicationSettings.tiny());
        world.world.runFor(15_000);
        for (int i = 0; i < 2; i++) {
            world.write(1);
            world.world.runFor(1000);
        }
        return world;
    }

    private String newestSegmentOfB() {
        return cluster.drive("b").fileNames().stream()
                .filter(name -> name.startsWith("log-"))
                .toList()
                .getLast();
    }

    /** Their clocks go back a day with their disks. */
    private void sendBAndCBackFromLaterRuns(long seed, long fastMillis, boolean keepsNotes) {
        cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        List<String> nodes = List.of("b", "c");
        Map<String, Drive.Image> snapshots = new HashMap<>();
        Map<String, byte[]> notes = new HashMap<>();
        for (String node : nodes) {
            snapshots.put(node, cluster.drive(node).copy());
            notes.put(node, cluster.drive(node).note());
            cluster.machine(node).kill();
            cluster.machine(node).jumpWallClock(fastMillis);
        }
        nodes.forEach(cluster::start);
        cluster.write(1);
        cluster.awaitAgreement();
        cluster.machine("a").kill();
        for (String node : nodes) {
            cluster.machine(node).losePower();
            cluster.machine(node).jumpWallClock(-DAY_MILLIS);
            cluster.drive(node).restore(snapshots.get(node), true);
            if (keepsNotes) {
                setNote(node, notes.get(node));
            }
        }
    }

    private void assertNoticesThatBWentBackWithItsNote() {
        cluster.world.runFor(10_000);
        Drive.Image snapshot = cluster.drive("b").copy();
        byte[] note = cluster.drive("b").note();
        cluster.write(1);
        cluster.world.runFor(1000);
        writeWithoutCAndStop(0);

        cluster.drive("b").restore(snapshot, true);
        setNote("b", note);
        cluster.start("b");
        cluster.start("c");
        cluster.world.runFor(1000);

        cluster.assertWaitsForAAndLosesNothing();
    }

    private void writeWithoutCAndStop(int id) {
        cluster.machine("c").kill();
        cluster.write(id, 3, 0);
        cluster.machine("a").kill();
        cluster.machine("b").kill();
    }

    private byte[] noteOf(String node) {
        byte[] note = cluster.machine(node).start().disk().lastNote();
        cluster.machine(node).kill();
        return note;
    }

    private void setNote(String node, byte[] note) {
        cluster.machine(node).start().disk().note(note);
        cluster.machine(node).kill();
    }
}
