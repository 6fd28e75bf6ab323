package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.replication.model.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proposals, reads and elections. All times are simulated. */
class ReplicationTest {
    private static final int BEAT_MILLIS = 25;

    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aBurstFarBeyondTheLibrarysLimitCommitsInOrder() {
        List<Long> results = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            cluster.propose("a", 0, 0).thenAccept(result -> results.add((Long) result));
        }
        cluster.await("all results", () -> results.size() == 20_000);

        assertThat(results).isSorted();
        cluster.awaitAgreement();
    }

    @Test
    void aPauseOfTheWholeGroupChangesNoLeader() {
        for (int pause = 0; pause < 10; pause++) {
            cluster.write(3);
            cluster.world.runFor(1_000 + 37L * pause);
            TestCluster.ABC.forEach(node -> cluster.machine(node).pause());
            cluster.world.runFor(2_000);
            cluster.machine("b").resume();
            cluster.machine("c").resume();
            cluster.world.runFor(200);
            cluster.machine("a").resume();
            cluster.world.runFor(1_000);

            assertThat(cluster.leaders(0)).containsExactly("a");
        }
    }

    @Test
    void aFollowerThatIsShortOfTimeLeavesEntriesInTheLogAndALeaderDoesNot() {
        cluster.world.runFor(2_000); // Until its first proof of freshness, a follower counts as far behind.

        cluster.write(3);
        cluster.awaitAgreement();
        int before = cluster.ledger("c", 0).size();
        cluster.ledger("a", 0).setBacklog(true);
        cluster.ledger("c", 0).setBacklog(true);

        cluster.write(3);
        cluster.world.runFor(200);
        assertThat(cluster.ledger("a", 0).size()).isEqualTo(before + 3);
        assertThat(cluster.ledger("c", 0).size()).isEqualTo(before);

        cluster.ledger("c", 0).setBacklog(false);
        cluster.awaitAgreement();
    }

    @Test
    void aLeaderKnowsThatBothFollowersAreBehindForAsLongAsTheyAnswer() {
        Group leader = cluster.group("a", 0);
        assertThat(leader.areFollowersBehind()).isFalse();

        cluster.ledger("c", 0).setBacklog(true);
        cluster.write(3);
        cluster.world.runFor(5_000);
        assertThat(leader.areFollowersBehind()).isFalse();

        cluster.ledger("b", 0).setBacklog(true);
        cluster.write(3);
        cluster.await("the followers' word", leader::areFollowersBehind);

        cluster.drop((to, _) -> to.equals("c"));
        cluster.await("the follower's silence", () -> !leader.areFollowersBehind());
        assertThat(leader.isLeader()).isTrue();
    }

    @Test
    void followersCountAsBehindOnlyAfterSecondsAndUntilOneCatchesUp() {
        Group leader = cluster.group("a", 0);
        cluster.world.runFor(2_000); // Until its first proof of freshness, a follower counts as far behind.
        cluster.ledger("b", 0).setBacklog(true);
        cluster.ledger("c", 0).setBacklog(true);
        cluster.write(3);

        cluster.world.runFor(1_000);
        assertThat(leader.areFollowersBehind()).isFalse();
        cluster.world.runFor(2_000);
        assertThat(leader.areFollowersBehind()).isTrue();

        cluster.ledger("b", 0).setBacklog(false);
        cluster.world.runFor(1_000);
        assertThat(leader.areFollowersBehind()).isFalse();
    }

    @Test
    void theLargestEntryCommits() {
        cluster.write(0, 1, Group.ENTRY_BYTES_MAX - Long.BYTES);
        cluster.awaitAgreement();

        assertThatThrownBy(() -> cluster.propose("a", 0, Group.ENTRY_BYTES_MAX)).hasMessageContaining("too large");
    }

    @Test
    void aFollowerRefusesProposalsAndReads() {
        assertThatThrownBy(cluster.propose("b", 0, 0)::join).hasCauseInstanceOf(NotLeaderException.class);
        assertThatThrownBy(cluster.group("b", 0).readBarrier()::join).hasCauseInstanceOf(NotLeaderException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void nothingIsAcknowledgedUntilTwoDisksHaveSynced(String slow) {
        cluster.drive(slow).setSyncMicros(600_000, 600_000);
        cluster.drive("c").setSyncMicros(600_000, 600_000);

        CompletableFuture<Object> result = cluster.propose("a", 0, 0);
        cluster.world.runFor(590);

        assertThat(result).isNotDone();
        assertThat(cluster.world.await(result, 2000)).isNotNull();
    }

    @Test
    void slowDisksDelayNoReadAndCauseNoElection() {
        cluster.nodes.forEach(node -> cluster.drive(node).setSyncMicros(1_500_000, 1_500_000));
        CompletableFuture<Object> write = cluster.propose("a", 0, 0);
        cluster.world.runFor(20);

        cluster.world.await(cluster.group("a", 0).readBarrier(), 10);

        assertThat(cluster.world.await(write, 5000)).isNotNull();
    }

    @Test
    void aLeaderIsElectedEvenOnVerySlowDisks() {
        cluster.nodes.forEach(node -> cluster.drive(node).setSyncMicros(1_000_000, 1_500_000));
        cluster.machine("a").kill();

        cluster.write(1);
    }

    @Test
    void followersLearnOfACommitWithoutWaitingForAHeartbeat() {
        for (int i = 0; i < 10; i++) {
            cluster.write(1);
            cluster.world.runFor(2 * BEAT_MILLIS + 10);

            assertThat(cluster.ledger("b", 0).size())
                    .isEqualTo(cluster.history(0).size());
            assertThat(cluster.ledger("c", 0).size())
                    .isEqualTo(cluster.history(0).size());
        }
    }

    @Test
    void writesResumeSoonAfterTheLeaderIsKilledOrPaused() {
        for (int round = 0; round < 20; round++) {
            String leader = cluster.awaitLeader(0);
            long started = cluster.world.millis();
            if (round % 2 == 0) {
                cluster.machine(leader).kill();
            } else {
                cluster.machine(leader).pause();
            }
            cluster.write(1);
            assertThat(cluster.world.millis() - started).isLessThan(3000);

            cluster.machine(leader).kill();
            cluster.start(leader);
            cluster.awaitAgreement();
        }
    }

    @Test
    void aDeposedLeaderPassesNoBarrierAndOwnsUpToBeingStale() {
        Group deposed = cluster.group("a", 0);
        cluster.machine("a").pause();
        cluster.write(1);
        cluster.world.runFor(5000);
        cluster.world.network().isolate(List.of("a"));

        CompletableFuture<Void> barrier = deposed.readBarrier();
        cluster.machine("a").resume();
        cluster.await("an answer", barrier::isDone);

        assertThat(barrier).isCompletedExceptionally();
        assertThat(deposed.stalenessMillis()).isGreaterThan(5000);
    }

    @Test
    void anIdleGroupStaysFreshWithOneSyncAHeartbeat() {
        cluster.world.runFor(5000);
        long syncs = cluster.drive("b").syncs();
        cluster.drop((to, message) -> {
            assertThat(message).isNotInstanceOf(Message.Raft.class);
            return false;
        });

        for (int i = 0; i < 100; i++) {
            cluster.world.runFor(70);
            assertThat(cluster.group("b", 0).stalenessMillis()).isLessThan(1000);
        }
        assertThat(cluster.drive("b").syncs() - syncs).isLessThanOrEqualTo(7000 / 250);
    }

    @Test
    void aBusyLogKeepsItsSyncsApart() {
        TestCluster paced = TestCluster.ofThree(ReplicationSettings.defaults().withSyncIntervalMillis(20));
        String leader = paced.awaitLeader(0);
        long before = paced.drive(leader).syncs();

        for (int millis = 0; millis < 1000; millis++) {
            paced.propose(leader, 0, 0);
            paced.propose(leader, 0, 0);
            paced.world.runFor(1);
        }

        assertThat(paced.drive(leader).syncs() - before).isBetween(25L, 55L);
    }

    @Test
    void aLoneWriterDoesNotWaitForTheSyncInterval() {
        TestCluster paced = TestCluster.ofThree(ReplicationSettings.defaults().withSyncIntervalMillis(50));
        paced.write(5);
        long started = paced.world.millis();

        paced.write(100);

        assertThat(paced.world.millis() - started).isLessThan(100 * 50 / 4);
    }

    @Test
    void groupsShareSyncs() {
        TestCluster many = new TestCluster(1, 3, 12, ReplicationSettings.defaults());
        many.awaitAgreement();
        long before = many.drive("b").syncs();

        List<CompletableFuture<Object>> results = new ArrayList<>();
        for (int id = 0; id < 12; id++) {
            results.add(many.propose(many.awaitLeader(id), id, 0));
        }
        results.forEach(result -> many.world.await(result, 100));

        assertThat(many.drive("b").syncs() - before).isLessThan(6);
    }
}
