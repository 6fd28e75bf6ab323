package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While one checkpoint is copied, the writes fill the log's usual limit several times. */
@Tag("long")
class BusyRebuildTest {
    private static final ReplicationSettings SETTINGS =
            new ReplicationSettings(250, 4 << 10, 16 << 10, 32 << 10, 50, 0, 2_000, 0, 0, false, DiskShares.ALONE);
    private static final int WRITE_MILLIS = 50;

    private final Set<Long> fetchedFiles = new HashSet<>();
    private TestCluster cluster;
    private CompletableFuture<?> lastWrite;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aWipedVoterNeedsOneCheckpoint(long seed) {
        start(seed, 3);
        cluster.drive("c").wipe();
        cluster.start("c");

        assertThat(writeUntil(() -> isCaughtUp("c"), 120)).isTrue();
        assertThat(fetchedFiles).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soDoesALearnerThatIsThreeTimesTooSlow(long seed) {
        start(seed, 4);
        Group group = cluster.group("a", 0);
        group.moveTo(List.of("a", "b", "d"));
        assertThat(writeUntil(() -> cluster.ledger("d", 0) != null, 60)).isTrue();
        cluster.ledger("d", 0).setMillisPerValue(3 * WRITE_MILLIS);

        assertThat(writeUntil(() -> group.voters().contains("d"), 400)).isTrue();
        assertThat(fetchedFiles).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void besideThreeSoundVotersItSetsNoPace(long seed) {
        start(seed, 4);
        cluster.start("c");
        cluster.awaitAgreement();
        Group group = cluster.group("a", 0);
        group.awaitLearners(_ -> false);
        group.moveTo(List.of("a", "b", "d"));
        assertThat(writeUntil(() -> cluster.ledger("d", 0) != null, 60)).isTrue();
        cluster.ledger("d", 0).setMillisPerValue(5 * WRITE_MILLIS);

        int before = cluster.history(0).size();
        writeUntil(() -> false, 120);
        assertThat(cluster.history(0).size() - before).isGreaterThan(108_000 / WRITE_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneThatDiesMeanwhileHoldsUpNeitherTheLogNorTheWrites(long seed) {
        start(seed, 3);
        cluster.drive("c").wipe();
        cluster.start("c");
        writeUntil(() -> false, 20);
        cluster.machine("c").kill();
        writeUntil(() -> false, 15);

        int before = cluster.history(0).size();
        writeUntil(() -> false, 10);

        assertThat(cluster.history(0).size() - before).isGreaterThan(9_000 / WRITE_MILLIS);
        for (String node : List.of("a", "b")) {
            assertThat(cluster.drive(node).fileNames())
                    .filteredOn(name -> name.startsWith("log-"))
                    .hasSizeLessThan((int) (2 * SETTINGS.logBytesMax() / SETTINGS.segmentBytes()));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theCopyEndsThoughTheLeadersKeepTakingTurns(long seed) {
        start(seed, 3);
        cluster.drive("c").wipe();
        cluster.start("c");

        for (int turn = 0; turn < 20 && !writeUntil(() -> isCaughtUp("c"), 15); turn++) {
            cluster.lead(turn % 2 == 0 ? "b" : "a");
        }

        assertThat(isCaughtUp("c")).isTrue();
        assertThat(fetchedFiles).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void oneCheckpointIsEnoughThoughTheLeaderChanges(long seed) {
        start(seed, 3);
        rebuildAcrossAChangeOfLeader();

        assertThat(fetchedFiles).hasSize(1);
    }

    /** With about one seed in 50, the next leader writes a newer checkpoint just before it hears of the copy. */
    @Test
    @ExpectedToFail(value = "the next leader may have deleted that log already", withExceptions = AssertionError.class)
    void wheneverTheVotersWriteTheirCheckpoints() {
        for (long seed = 1; seed <= 440; seed++) {
            oneCheckpointIsEnoughThoughTheLeaderChanges(seed);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {75, 102, 125, 217})
    void thatCostsOnlyOneMoreCopy(long seed) {
        start(seed, 3);
        rebuildAcrossAChangeOfLeader();

        assertThat(fetchedFiles).hasSizeLessThanOrEqualTo(2);
    }

    private void rebuildAcrossAChangeOfLeader() {
        cluster.drive("c").wipe();
        cluster.start("c");
        writeUntil(() -> false, 3);
        cluster.lead("b");
        assertThat(writeUntil(() -> isCaughtUp("c"), 200)).isTrue();
    }

    private void start(long seed, int nodes) {
        fetchedFiles.clear();
        lastWrite = CompletableFuture.completedFuture(null);
        cluster = new TestCluster(seed, nodes, 1, SETTINGS);
        cluster.write(0, 6_000, 0);
        cluster.lead("a");
        cluster.machine("c").kill();
        cluster.drop((_, message) -> {
            if (message instanceof Message.CheckpointChunk chunk && chunk.offset() > 0) {
                fetchedFiles.add(chunk.fileId());
            }
            return false;
        });
    }

    private boolean isCaughtUp(String node) {
        return cluster.group(node, 0) != null && cluster.group(node, 0).stalenessMillis() < 2_000;
    }

    private boolean writeUntil(BooleanSupplier condition, int seconds) {
        for (int i = 0; i < seconds * 1_000 / WRITE_MILLIS && !condition.getAsBoolean(); i++) {
            if (lastWrite.isDone()) {
                lastWrite = cluster.propose(cluster.awaitLeader(0), 0, 250);
            }
            cluster.world.runFor(WRITE_MILLIS);
        }
        return condition.getAsBoolean();
    }
}
