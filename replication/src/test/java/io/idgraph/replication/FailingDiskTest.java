package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailingDiskTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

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

    @Test
    void aProposalThatNoFollowerCanStoreFailsInsteadOfHanging() {
        cluster.drive("b").fill(0);
        cluster.drive("c").fill(0);

        CompletableFuture<Object> result = cluster.propose("a", 0, 1000);
        cluster.await("an answer", result::isDone);

        assertThat(result).isCompletedExceptionally();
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
