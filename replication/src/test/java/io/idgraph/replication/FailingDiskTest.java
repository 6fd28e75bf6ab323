package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailingDiskTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aFrozenVolumeWouldHoldUpNoLoopAtACheckpointOrANewSegment() {
        TestCluster tiny = TestCluster.ofThree(ReplicationSettings.tiny());
        long ofLeader = tiny.drive("a").changesOnLoop();
        long ofLaggard = tiny.drive("c").changesOnLoop();

        tiny.world.network().isolate(List.of("c"));
        tiny.write(0, 1000, 1000);
        tiny.world.network().heal();
        tiny.awaitAgreement();

        assertThat(tiny.ledger("c", 0).restored()).isPositive();
        assertThat(tiny.drive("a").changesOnLoop()).isEqualTo(ofLeader);
        assertThat(tiny.drive("c").changesOnLoop()).isEqualTo(ofLaggard);
    }

    @Test
    void norWouldAStalledOneWhileACheckpointIsSentAndLoaded() {
        TestCluster tiny = TestCluster.ofThree(ReplicationSettings.tiny());
        tiny.world.network().isolate(List.of("c"));
        tiny.write(0, 1000, 1000);
        long ofLeader = tiny.drive("a").bytesReadOnLoop();
        long ofLaggard = tiny.drive("c").bytesReadOnLoop();

        tiny.world.network().heal();
        tiny.awaitAgreement();

        assertThat(tiny.ledger("c", 0).restored()).isPositive();
        assertThat(tiny.drive("a").bytesReadOnLoop()).isEqualTo(ofLeader);
        assertThat(tiny.drive("c").bytesReadOnLoop()).isEqualTo(ofLaggard);
    }

    @Test
    void aLeaderShortOfSpaceHandsOverAndCatchesUpLater() {
        cluster.drive("a").fill(1 << 20);
        cluster.world.runFor(2000);

        assertThat(cluster.host("a").canWrite()).isFalse();
        assertThat(cluster.awaitLeader(0)).isNotEqualTo("a");
        cluster.write(5);

        cluster.drive("a").makeRoom();
        cluster.awaitAgreement();
    }

    @Test
    void withAllDisksShortOfSpaceReadsGoOnAndWritesAreRefused() {
        cluster.nodes.forEach(node -> cluster.drive(node).fill(1 << 20));
        cluster.world.runFor(2000);
        String leader = cluster.awaitLeader(0);

        assertThat(cluster.propose(leader, 0, 0)).isCompletedExceptionally();
        cluster.world.await(cluster.group(leader, 0).readBarrier(), 100);

        cluster.nodes.forEach(node -> cluster.drive(node).makeRoom());
        cluster.write(1);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "33554432, true"})
    void withBothFollowersFullTheLeaderStaysAndReadsGoOn(long bytesLeft, boolean reserveHasRoom) {
        cluster.drive("b").fill(bytesLeft);
        cluster.drive("c").fill(bytesLeft);
        cluster.world.runFor(250);
        CompletableFuture<Object> underWay = cluster.propose("a", 0, 1000);

        cluster.world.runFor(30_000);

        assertThat(underWay.isDone()).isEqualTo(reserveHasRoom);
        assertThat(cluster.group("a", 0).hasRoom()).isFalse();
        cluster.world.await(cluster.group("a", 0).readBarrier(), 100);
        assertThat(cluster.group("b", 0).stalenessMillis()).isLessThan(1000);
        cluster.drive("b").makeRoom();
        cluster.world.await(underWay, 5000);
        cluster.await("room", cluster.group("a", 0)::hasRoom);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "33554432, true"})
    void soWithOneFollowerFullAndTheOtherDown(long bytesLeft, boolean reserveHasRoom) {
        cluster.drive("b").fill(bytesLeft);
        cluster.machine("c").kill();
        cluster.world.runFor(250);
        CompletableFuture<Object> underWay = cluster.propose("a", 0, 1000);

        cluster.world.runFor(30_000);

        assertThat(cluster.leaders(0)).containsExactly("a");
        assertThat(underWay.isDone()).isEqualTo(reserveHasRoom);
        assertThat(cluster.group("a", 0).hasRoom()).isFalse();
        cluster.world.await(cluster.group("a", 0).readBarrier(), 100);
        cluster.start("c");
        cluster.world.await(underWay, 5000);
        cluster.await("room", cluster.group("a", 0)::hasRoom);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-", "checkpoint-"})
    void aBadSectorOfTheLeaderStopsNeitherItNorAFollowerThatIsBehind(String file) {
        TestCluster small = TestCluster.ofThree(ReplicationSettings.tiny());
        small.machine("c").kill();
        small.write(0, file.equals("log-") ? 30 : 1000, 300);
        small.world.runFor(2000);
        String damaged = small.drive("a").fileNames().stream()
                .filter(name -> name.startsWith(file))
                .max(Comparator.comparingInt(small.drive("a")::lastNonZeroByte))
                .orElseThrow();
        small.drive("a").breakSector(damaged, small.drive("a").lastNonZeroByte(damaged) / 2);

        small.start("c");
        small.awaitAgreement();
        small.machine("a").kill();
        small.start("a");

        small.awaitAgreement();
    }

    @Test
    void aFollowerThatGetsNoEntriesIsNotCaughtUp() {
        cluster.drop((to, message) -> to.equals("c") && TestCluster.isAppend(message));
        cluster.write(1);

        cluster.world.runFor(10_000);

        assertThat(cluster.group("b", 0).isCaughtUp()).isTrue();
        assertThat(cluster.group("c", 0).isCaughtUp()).isFalse();
    }

    @Test
    void whatAFailedSyncDroppedIsWrittenAgainBeforeItCounts() {
        cluster.machine("c").kill();
        cluster.drive("b").failSyncs(1);
        CompletableFuture<Object> result = cluster.propose("a", 0, 1000);
        cluster.world.runFor(600);
        assertThat(result).isNotDone();

        cluster.drive("b").failSyncs(0);
        cluster.world.await(result, 2000);
        cluster.machine("a").losePower();
        cluster.machine("b").losePower();
        cluster.start("b");
        cluster.start("c");
        cluster.vouch();

        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isEqualTo(6);
    }

    @Test
    void aFrameLeftByAKilledProcessSurvivesAFailedSyncAtRestart() {
        cluster.machine("c").kill();
        cluster.drive("b").setSyncMicros(100_000, 100_000);
        cluster.propose("a", 0, 5000);
        cluster.world.runFor(50);
        cluster.machine("b").kill();
        cluster.drive("b").failSyncs(1);
        cluster.start("b");
        cluster.world.runFor(1000);
        cluster.drive("b").failSyncs(0);
        cluster.write(1);

        cluster.machine("b").losePower();
        cluster.start("b");

        cluster.vouch();
        cluster.write(1); // A disk that seemed damaged would still wait for c.
    }

    @Test
    void tornWritesAreNotTakenForDamage() {
        cluster.machine("c").kill();
        for (int i = 0; i < 40; i++) {
            cluster.propose(cluster.awaitLeader(0), 0, 5000);
            cluster.world.runFor(i % 2);
            cluster.machine("a").losePower();
            cluster.machine("b").losePower();
            cluster.start("a");
            cluster.start("b");

            cluster.vouch();
            cluster.write(1); // A disk that seemed damaged would still wait for c.
        }
    }
}
