package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group whose state is large beside the log's limits, the disk and the rate of copying. */
class LargeGroupTest {
    private static final int VALUES = 40_000;
    private static final int STATE_BYTES = VALUES * Long.BYTES;
    private static final int ENTRY_BYTES = 4_000;
    private static final ReplicationSettings SETTINGS = new ReplicationSettings(
            250, 8 << 10, 16 << 10, 64 << 10, 50, 4 << 10, STATE_BYTES / 20, 1 << 10, 0, false, DiskShares.ALONE);

    private final TestCluster cluster = new TestCluster(1, 4, 1, SETTINGS);
    private final Set<Long> filesSent = new HashSet<>();
    private long bytesSent;

    LargeGroupTest() {
        cluster.lead("a");
        for (int i = 0; i < VALUES; i++) {
            var result = cluster.propose("a", 0, 0);
            if (i % 200 == 199) {
                cluster.await("the proposals", result::isDone);
            }
        }
        cluster.world.runFor(10_000);
        cluster.awaitAgreement();
        cluster.drop((_, message) -> {
            if (message instanceof Message.CheckpointChunk chunk) {
                filesSent.add(chunk.fileId());
                bytesSent += chunk.frame().length;
            }
            return false;
        });
    }

    @Test
    void aCopyIsNotWastedWhenAnotherVoterLeadsByItsEnd() {
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.await("a copy", () -> !filesSent.isEmpty());
        cluster.write(0, 10, ENTRY_BYTES);
        cluster.ledger("b", 0).setReplayBytes(Integer.MAX_VALUE);
        cluster.world.runFor(3_000);
        cluster.lead("b");

        cluster.move(0, List.of("a", "b", "d"));
        cluster.awaitAgreement();
        assertThat(filesSent).hasSize(1);
    }

    @Test
    void aCheckpointIsSentWhileItIsWrittenButCountsOnlyOnceItIsWhole() {
        sendHalfADraftToD();
        assertThat(cluster.drive("d").fileNames()).doesNotContain("checkpoint-0");

        cluster.ledger("a", 0).stallSnapshotsAt(Integer.MAX_VALUE);
        cluster.move(0, List.of("a", "b", "d"));
        cluster.awaitAgreement();
        assertThat(filesSent).hasSize(1);
        assertThat(cluster.ledger("d", 0).restored()).isEqualTo(VALUES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void halfOfOneIsDroppedIfItsWriterDiesOrItsDiskFails(boolean dies) {
        sendHalfADraftToD();
        cluster.ledger("a", 0).stallSnapshotsAt(Integer.MAX_VALUE);
        if (dies) {
            cluster.machine("a").kill();
            cluster.start("a");
        } else {
            cluster.drive("a").failSyncs(1);
            cluster.world.runFor(2_000);
            cluster.drive("a").mend();
        }

        cluster.move(0, List.of("a", "b", "d"));
        cluster.awaitAgreement();
        assertThat(filesSent).hasSize(2);
    }

    @Test
    void aLongCopyOutlastsAPauseOfItsSource() {
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.world.runFor(15_000);
        cluster.machine("a").pause();
        cluster.world.runFor(5_000);
        cluster.machine("a").resume();

        cluster.await("the copy", () -> cluster.drive("d").fileNames().contains("checkpoint-0"));
        assertThat(bytesSent).isBetween((long) STATE_BYTES, STATE_BYTES * 5L / 4);
    }

    @Test
    void theLogBetweenCheckpointsGrowsWithTheRootOfTheState() {
        long root = (long) Math.sqrt(2.0 * STATE_BYTES * SETTINGS.logBytesMax());

        assertThat(longestLogOnB()).isBetween(root * 2 / 3, root * 5 / 4);
    }

    @Test
    void aCopyBeginsWithANewCheckpointIfTheLogSinceTheOldOneLeavesItLittleRoom() {
        long written = fillLogOfAOnAShortDisk();

        assertThat(valuesCopiedToAWipedVoter()).isEqualTo(VALUES + written);
    }

    @Test
    void butTheOldOneIsSentIfNoNewOneBegins() {
        long written = fillLogOfAOnAShortDisk();
        cluster.drive("a").fill(SETTINGS.reservedDiskBytes() * 3);

        assertThat(valuesCopiedToAWipedVoter()).isLessThan(VALUES + written);
    }

    private long valuesCopiedToAWipedVoter() {
        cluster.machine("c").kill();
        cluster.drive("c").wipe();
        cluster.start("c");
        cluster.await(
                "the copy",
                () -> cluster.ledger("c", 0) != null && cluster.ledger("c", 0).restored() >= VALUES / 2);
        cluster.awaitAgreement();
        return cluster.ledger("c", 0).restored();
    }

    /** Writes until its log is over a third as long as it ever gets, and returns the number of entries. */
    private long fillLogOfAOnAShortDisk() {
        cluster.drive("a").fill(3L * STATE_BYTES);
        int written = 0;
        for (; logOn("a") < STATE_BYTES * 3L / 10; written++) {
            cluster.write(0, 1, ENTRY_BYTES);
            cluster.world.runFor(500);
        }
        return written;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatIsFarBehindWritesNoCheckpointUnlessItsDiskIsShort(boolean isShort) {
        if (isShort) {
            cluster.drive("b").fill(1_200L * ENTRY_BYTES + 3L * STATE_BYTES / 2);
        }
        Ledger slow = cluster.ledger("b", 0);
        slow.setBacklog(true);
        cluster.write(0, 120, 10 * ENTRY_BYTES);
        cluster.world.runFor(5_000);
        int before = slow.snapshots();

        slow.setMillisPerValue(200);
        slow.setBacklog(false);
        cluster.world.runFor(10_000);
        assertThat(slow.size()).isBetween(VALUES + 10, VALUES + 100);
        assertThat(slow.snapshots() > before).isEqualTo(isShort);

        slow.setMillisPerValue(0);
        cluster.await("a checkpoint at last", () -> slow.snapshots() > before);
    }

    private void sendHalfADraftToD() {
        cluster.ledger("a", 0).stallSnapshotsAt(VALUES / 2);
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.await("a third of the state", () -> bytesSent > STATE_BYTES / 3);
    }

    @Test
    void aDiskOfFourTimesTheStateLetsTheLogGrowPastItsUsualLimit() {
        cluster.drive("b").fill(3L * STATE_BYTES);

        assertThat(longestLogOnB()).isBetween(STATE_BYTES * 2L / 5, (long) STATE_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"0, 0.4, 1", "5, 0.1, 0.25"})
    void loopsShareADiskByTheSizeOfTheirState(int othersInStates, double statesMin, double statesMax) {
        ReplicationSettings shared = SETTINGS.withSharedDisk();
        shared.diskShares().shareOf("b~1", new DiskShares.Claim((long) othersInStates * STATE_BYTES, 0), 0);
        cluster.machine("b").kill();
        cluster.start("b", shared);
        cluster.awaitAgreement();
        cluster.drive("b").fill(3L * STATE_BYTES);

        assertThat((double) longestLogOnB() / STATE_BYTES).isBetween(statesMin, statesMax);
    }

    private long longestLogOnB() {
        long longest = 0;
        for (int i = 0; i < 3 * STATE_BYTES / ENTRY_BYTES; i++) {
            cluster.write(0, 1, ENTRY_BYTES);
            cluster.world.runFor(500);
            longest = Math.max(longest, logOn("b"));
        }
        return longest;
    }

    private long logOn(String node) {
        return cluster.drive(node).fileNames().stream()
                .filter(name -> name.startsWith("log-"))
                .mapToLong(name -> cluster.drive(node).contentOf(name).length)
                .sum();
    }
}
