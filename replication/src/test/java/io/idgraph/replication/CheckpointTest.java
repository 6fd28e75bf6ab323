package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final ReplicationSettings SETTINGS = ReplicationSettings.tiny();

    private final TestCluster cluster = TestCluster.ofThree(SETTINGS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatWasFoundWrongDoesNotLoadItsCheckpointAtTheNextStart(boolean losesPower) {
        cluster.write(0, 200, 1000);
        cluster.world.runFor(10_000);
        cluster.drop((_, message) -> message instanceof Message.CheckpointChunk);
        cluster.group("b", 0).fetchStateAgain();
        cluster.world.runFor(100);

        if (losesPower) {
            cluster.machine("b").losePower();
        } else {
            cluster.machine("b").kill();
        }
        cluster.start("b");

        assertThat(cluster.world.runUntil(() -> cluster.group("b", 0) != null, 10_000))
                .as("answering without a copy")
                .isFalse();
        cluster.drop((_, _) -> false);
        cluster.awaitAgreement();
    }

    @Test
    void anIdleGroupDoesNotKeepTheLogFromShrinking() {
        TestCluster two = new TestCluster(1, 3, 2, SETTINGS);
        two.write(1, 1, 0);

        two.write(0, 2000, 1000);
        two.world.runFor(2000);

        assertThat(two.drive("b").usedBytes()).isLessThan(2 * SETTINGS.logBytesMax());
        assertThat(two.drive("b").fileNames()).contains("checkpoint-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAStalledOneWhichStillKeepsEveryEntry(boolean restarts) {
        TestCluster five = new TestCluster(1, 5, 2, SETTINGS);
        five.write(0, 70, 100);
        five.move(1, List.of("a", "d", "e"));
        five.lead("a");
        five.machine("c").kill();
        five.write(3);
        five.machine("b").kill();
        five.propose("a", 0, 1000);
        five.world.runFor(100);
        if (restarts) {
            five.machine("a").kill();
            five.start("a");
        }

        five.write(1, 2000, 1000);
        five.world.runFor(2000);

        assertThat(five.drive("a").usedBytes()).isLessThan(2 * SETTINGS.logBytesMax());
        five.machine("a").kill();
        five.start("a");
        five.start("c");
        five.write(1);
        assertThat(five.history(0).size()).isEqualTo(75);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 25", "3, 25", "4, 25"})
    void norOneWhoseCheckpointIsDamagedToo(long seed, int lastEntries) {
        TestCluster five = new TestCluster(seed, 5, 2, SETTINGS);
        five.move(1, List.of("a", "d", "e"));
        five.lead("a");
        five.write(0, 400, 1000);
        five.world.runFor(10_000);
        five.machine("c").losePower();
        five.write(0, lastEntries, 900);
        five.machine("b").kill();
        five.machine("a").kill();
        five.drive("a").corrupt("checkpoint-0", 1000);

        for (int run = 0; run < 20; run++) {
            five.start("a");
            five.write(1, 100 + run, 1000);
            five.world.runFor(37L * run);
            five.machine("a").kill();
        }
        five.start("a");
        five.write(1, 1000, 1000);
        five.world.runFor(3000);
        assertThat(five.drive("a").usedBytes()).isLessThan(2 * SETTINGS.logBytesMax());

        // Only c's state and a's log together have every write.
        five.machine("a").kill();
        five.drive("b").wipe();
        TestCluster.ABC.forEach(five::start);
        five.awaitAgreement(0);
        assertThat(five.ledger("b", 0).size()).isEqualTo(400 + lastEntries);
    }

    @Test
    void busyGroupsAreNotCheckpointedForOneAnothersLog() {
        TestCluster three = new TestCluster(1, 3, 3, SETTINGS);
        for (int i = 0; i < 3 * 5; i++) {
            three.write(i % 3, 1, (int) SETTINGS.checkpointLogBytes() / 8);
        }

        three.world.runFor(2000);

        assertThat(three.drive("b").usedBytes()).isGreaterThan(SETTINGS.checkpointLogBytes());
        assertThat(three.drive("b").fileNames()).noneMatch(name -> name.startsWith("checkpoint"));
    }

    @Test
    void aShortLogThatIsSlowToReplayIsCheckpointed() {
        cluster.write(3);
        cluster.ledger("b", 0).setReplayBytes(2 * SETTINGS.checkpointLogBytes());

        cluster.world.runFor(2000);

        assertThat(cluster.drive("b").fileNames()).contains("checkpoint-0");
        assertThat(cluster.drive("c").fileNames()).doesNotContain("checkpoint-0");
    }

    @Test
    void allNodesRestartFromTheirCheckpointsAndLogs() {
        cluster.write(1000);
        cluster.nodes.forEach(node -> cluster.machine(node).losePower());
        cluster.nodes.forEach(cluster::start);

        cluster.awaitAgreement();

        assertThat(cluster.ledger("b", 0).size()).isEqualTo(1005);
        assertThat(cluster.ledger("b", 0).restored()).isPositive();
    }

    @Test
    void aMachineThatAwaitsItsDiskIsGivenNeitherChunksNorEntries() {
        cluster.write(1000);
        cluster.machine("b").kill();
        Ledger old = cluster.ledger("b", 0);
        cluster.start("b");
        cluster.await("b's new state", () -> !old.equals(cluster.ledger("b", 0)));
        for (int stall = 0; stall < 2; stall++) {
            int before = cluster.ledger("b", 0).size();
            cluster.ledger("b", 0).setAwaitsDisk(true);
            cluster.write(3);
            cluster.world.runFor(2000);
            assertThat(cluster.ledger("b", 0).size()).isEqualTo(before);
            cluster.ledger("b", 0).setAwaitsDisk(false);
            cluster.awaitAgreement();
        }
        assertThat(cluster.ledger("b", 0).restored()).isPositive();
    }

    @Test
    void aFollowerBehindTheLogCatchesUpFromACheckpoint() {
        cluster.machine("c").pause();
        cluster.write(0, 1000, 1000);
        cluster.machine("c").resume();

        cluster.awaitAgreement();

        assertThat(cluster.ledger("c", 0).restored()).isPositive();
    }

    @Test
    void fetchingKeepsToItsRate() {
        TestCluster paced = TestCluster.ofThree(new ReplicationSettings(
                250, 16 << 10, 64 << 10, 256 << 10, 50, 0, 2000, 0, 0, false, DiskShares.ALONE));
        paced.write(2000);
        paced.machine("c").kill();
        paced.drive("c").wipe();
        long started = paced.world.millis();
        paced.start("c");

        paced.awaitAgreement();

        long fetchedBytes = (long) paced.ledger("c", 0).restored() * Long.BYTES;
        assertThat(fetchedBytes).isGreaterThan(8000);
        assertThat(paced.world.millis() - started).isGreaterThan(fetchedBytes * 1000 / 2000);
    }

    @Test
    void aDamagedCheckpointIsFetchedAgainAtRestart() {
        cluster.write(0, 1000, 1000);
        cluster.machine("b").kill();
        cluster.drive("b").corrupt("checkpoint-0", 3000);
        int[] chunks = {0};
        cluster.drop((to, message) -> {
            chunks[0] += message instanceof Message.CheckpointChunk ? 1 : 0;
            return false;
        });
        cluster.start("b");

        cluster.awaitAgreement();

        assertThat(chunks[0]).isPositive();
    }

    @Test
    void aDamagedCheckpointIsWrittenAgainAndNeverSent() {
        cluster.machine("c").kill();
        cluster.write(0, 1000, 1000);
        cluster.world.runFor(2000);
        cluster.drive("a").corrupt("checkpoint-0", 3000);
        cluster.start("c");

        cluster.awaitAgreement();

        assertThat(cluster.ledger("c", 0).restored()).isEqualTo(1005);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatIsDamagedWhileTheLogIsStillWholeIsWrittenAgainToo(boolean restarts) {
        TestCluster young = TestCluster.ofThree(ReplicationSettings.defaults());
        young.ledger("b", 0).setReplayBytes(Integer.MAX_VALUE);
        young.world.runFor(2000);
        young.drive("b")
                .corrupt("checkpoint-0", restarts ? 30 : young.drive("b").lastNonZeroByte("checkpoint-0") - 20);
        if (restarts) {
            young.machine("b").kill();
            young.start("b");
        }

        young.world.runFor(130_000);

        young.machine("b").kill();
        young.start("b");
        young.awaitAgreement();
        assertThat(young.ledger("b", 0).restored()).isEqualTo(5);
    }

    @Test
    void oneThatAKillKeptFromBeingDeletedBringsNoLogBack() {
        TestCluster four = new TestCluster(1, 4, 1, SETTINGS);
        four.write(0, 100, 1000);
        four.lead("a");
        four.world.runFor(10_000);
        Ledger left = four.ledger("c", 0);
        Drive.Image before = four.drive("c").copy();
        four.move(0, List.of("a", "b", "d"));
        four.await("the dismissal", left::isClosed);
        four.world.runFor(1000);
        four.machine("c").kill();
        four.drive("c").undelete("checkpoint-0", before);
        four.world.network().isolate(List.of("c"));

        four.start("c");
        four.world.runFor(3000);

        assertThat(four.ledger("c", 0)).isSameAs(left);
        assertThat(four.drive("c").fileNames()).doesNotContain("checkpoint-0");
    }

    @Test
    void anEntryDamagedUnderARunningLeaderIsNeverSent() {
        TestCluster uncached = TestCluster.ofThree(
                new ReplicationSettings(250, 1 << 20, 1 << 30, 1 << 30, 50, 0, 1 << 20, 0, 0, false, DiskShares.ALONE));
        uncached.machine("c").kill();
        uncached.write(0, 10, 50_000);
        uncached.drive("a").corrupt(uncached.drive("a").fileNames().getLast(), 120_000);
        uncached.start("c");

        uncached.awaitAgreement();

        assertThat(uncached.ledger("c", 0).restored()).isEqualTo(15);
    }
}
