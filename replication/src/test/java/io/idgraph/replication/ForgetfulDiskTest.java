package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ForgetfulDiskTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    enum Forgetting {
        WIPED,
        COPIED_FILES,
        VOLUME_SNAPSHOT,
        DAMAGED_LOG,
        BAD_SECTOR,
        NEWEST_SEGMENT_DELETED
    }

    @ParameterizedTest
    @EnumSource
    void aForgetfulDiskAndALaggardWaitForTheThird(Forgetting how) throws Exception {
        Drive.Image old = cluster.drive("b").copy();
        writeWhileOnlyAAndBHoldIt();

        forget("b", how, old);
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @ParameterizedTest
    @EnumSource
    void aForgetfulDiskCatchesUpByItselfAndThenCounts(Forgetting how) throws Exception {
        Drive.Image old = cluster.drive("b").copy();
        writeAndRest();
        cluster.machine("b").kill();

        forget("b", how, old);
        cluster.start("b");
        cluster.await("b answering", () -> cluster.group("b", 0) != null);

        assertThat(cluster.ledger("b", 0).size()).isEqualTo(cluster.history(0).size());
        cluster.machine("a").kill();
        cluster.write(1);
    }

    @Test
    void aCopyMadeWhileTheLaggardWasAwayIsStillCaught() {
        cluster.machine("c").kill();
        writeAndRest();
        Drive.Image old = cluster.drive("b").copy();
        writeWhileOnlyAAndBHoldIt();

        cluster.drive("b").restore(old, false);
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void soIsOneWrittenOverTheFilesBeforeAReboot() {
        writeAndRest();
        cluster.machine("c").kill();
        Drive.Image old = cluster.drive("b").copy();
        writeWhileOnlyAAndBHoldIt();

        cluster.rebootOnSnapshot("b", old);
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aVolumeSnapshotOfAnIdleDiskIsCaughtToo() {
        cluster.world.runFor(2000);
        Drive.Image old = cluster.drive("b").copy();
        cluster.world.runFor(1000);
        cluster.machine("c").kill();
        cluster.write(5);
        cluster.machine("a").kill();
        cluster.machine("b").kill();

        cluster.drive("b").restore(old, true);
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void anOldDiskCannotCountItsWayPastTheEvidence() {
        Drive.Image old = cluster.drive("b").copy();
        writeWhileOnlyAAndBHoldIt();
        cluster.drive("b").restore(old, true);

        for (int i = 0; i < 20; i++) {
            cluster.start("b");
            cluster.world.runFor(3000);
            cluster.machine("b").kill();
        }
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void damageInTheMiddleOfTheLogIsCaught() {
        writeAndRest();
        cluster.machine("c").kill();
        cluster.write(0, 10, 50_000);
        writeWhileOnlyAAndBHoldIt();

        cluster.drive("b").corrupt(cluster.drive("b").fileNames().getLast(), 120_000);
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aWipedDiskObeysNoLeaderThatItMayHaveVotedOut() {
        cluster.world.network().cut("a", "c");
        cluster.machine("b").kill();
        cluster.sendAs("b", "c", new Message.VoteRequest(40, Message.Ballot.HANDOVER, EntryId.NONE, 0));
        cluster.drive("b").wipe();
        List<Integer> terms = new ArrayList<>();
        cluster.drop((to, message) -> {
            if (message instanceof Message.ProbeAck ack) {
                terms.add(ack.term());
            }
            return false;
        });

        cluster.start("b");
        cluster.world.runFor(5000);

        assertThat(terms).isNotEmpty().allMatch(term -> term >= 40);
    }

    @Test
    void aKilledProcessServesWithALaggardThatLeftLongBefore() {
        cluster.machine("c").kill();
        cluster.world.runFor(3000);
        cluster.write(10);
        cluster.machine("a").kill();
        cluster.machine("b").kill();

        assertBAndCServeEveryWrite();
    }

    /** To b and c this is the same as a volume snapshot of b, taken at its last moment and followed by more writes. */
    @Test
    void aRebootWaitsForTheAbsentNode() {
        cluster.machine("c").kill();
        cluster.world.runFor(3000);
        cluster.machine("a").kill();
        cluster.machine("b").losePower();

        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void allThreeRestoredFromBackupsOfDifferentAgesWaitAndThenRestartFromTheNewest() {
        Drive.Image a = cluster.drive("a").copy();
        writeAndRest();
        Drive.Image b = cluster.drive("b").copy();
        writeAndRest();
        Drive.Image c = cluster.drive("c").copy();
        cluster.nodes.forEach(node -> cluster.machine(node).kill());

        cluster.drive("a").restore(a, false);
        cluster.drive("b").restore(b, false);
        cluster.drive("c").restore(c, false);
        cluster.nodes.forEach(cluster::start);
        cluster.assertServesNothing("a", "b", "c");
        cluster.restore(List.of("c", "b", "a"));

        cluster.awaitAgreement();
        cluster.write(1);
    }

    @Test
    void twoEmptyDisksNeitherFoundTheGroupAgainNorTrustTheSurvivor() {
        writeWhileOnlyAAndBHoldIt();
        cluster.drive("a").wipe();
        cluster.drive("b").wipe();

        cluster.nodes.forEach(cluster::start);

        assertThat(cluster.world.runUntil(() -> !cluster.leaders(0).isEmpty(), 20_000))
                .isFalse();
        assertThat(cluster.host("a").self().incarnation()).isNotEqualTo(Member.FOUNDER);
    }

    @Test
    void aVoterWipedWhileTheGroupHasOnlyTwoRecovers() {
        TestCluster four = new TestCluster(1, 4, 1, ReplicationSettings.defaults());
        four.write(5);
        four.replaceFailedVoterUntilTwoAreLeftOn("b");
        four.machine("a").kill();

        four.drive("a").wipe();
        four.start("a");
        four.start("c");

        four.write(1);
        four.awaitAgreement();
    }

    @Test
    void aWipedVoterAlsoWaitsForALearnerThatItMayHavePromoted() {
        TestCluster four = new TestCluster(1, 4, 1, ReplicationSettings.defaults());
        four.replaceFailedVoterUntilTwoAreLeftOn("b");
        four.drop((to, message) -> to.equals("b") && TestCluster.isAppend(message));
        four.await("the promotion", () -> four.group("a", 0).isSettled());
        four.write(5);
        four.machine("a").kill();
        four.machine("b").kill();
        four.machine("d").kill();
        four.drop((to, message) -> false);

        four.drive("a").wipe();
        four.start("a");
        four.start("b");

        assertThat(four.world.runUntil(() -> !four.leaders(0).isEmpty(), 20_000))
                .isFalse();
        four.start("d");
        four.awaitAgreement();
    }

    @Test
    void aUsedDiskCannotBeFormatted() {
        cluster.machine("a").kill();

        assertThatThrownBy(ReplicaHost.format(cluster.machine("a").start().disk())::join)
                .hasMessageContaining("already in use");
    }

    private void forget(String node, Forgetting how, Drive.Image old) throws Exception {
        Drive drive = cluster.drive(node);
        switch (how) {
            case WIPED -> drive.wipe();
            case COPIED_FILES -> drive.restore(old, false);
            case VOLUME_SNAPSHOT -> drive.restore(old, true);
            case DAMAGED_LOG -> drive.corrupt(drive.fileNames().getLast(), 700);
            case BAD_SECTOR -> drive.breakSector(drive.fileNames().getLast(), 600);
            case NEWEST_SEGMENT_DELETED -> {
                cluster.machine(node).start().disk().delete(drive.fileNames().getLast());
                cluster.machine(node).kill();
            }
        }
    }

    private void writeAndRest() {
        cluster.write(5);
        cluster.world.runFor(1000);
    }

    /** Leaves all three down. */
    private void writeWhileOnlyAAndBHoldIt() {
        writeAndRest();
        cluster.machine("c").kill();
        cluster.write(10);
        cluster.machine("a").kill();
        cluster.machine("b").kill();
    }

    private void assertBAndCServeEveryWrite() {
        cluster.start("b");
        cluster.start("c");
        cluster.write(1);

        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size())
                .isEqualTo(cluster.history(0).size());
    }
}
