package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.Message;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    private final TestCluster cluster = new TestCluster(1, 6, 1, ReplicationSettings.tiny());

    @Test
    void aGroupMovesToThreeNewNodesWithoutEverHavingTwoVotersOrRemovingItsLeader() {
        cluster.write(200);
        cluster.drop((to, message) -> {
            if (message instanceof Message.Append append) {
                append.entries().stream()
                        .filter(entry -> entry.kind() == Entry.Kind.MEMBERS)
                        .forEach(entry -> assertThat(entry.members().voters())
                                .hasSizeBetween(3, 4)
                                .contains(cluster.world.currentMachine().name()));
            }
            return false;
        });

        cluster.move(0, List.of("d", "e", "f"));
        cluster.write(1);
        cluster.awaitAgreement();
        cluster.world.runFor(5000);

        for (String node : TestCluster.ABC) {
            assertThat(cluster.group(node, 0)).isNull();
            assertThat(cluster.ledger(node, 0).isClosed()).isTrue();
            assertThat(cluster.drive(node).fileNames()).doesNotContain("checkpoint-0");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d"})
    void aMachineLostForGoodAtAnyStepOfAMoveStopsNothing(String lost) {
        for (int millis = 0; millis < 300; millis += millis < 20 ? 2 : 40) {
            TestCluster five = new TestCluster(millis, 5, 1, ReplicationSettings.tiny());
            five.write(3);
            five.lead("a");
            five.group("a", 0).moveTo(List.of("a", "b", "d"));
            five.await(
                    "the learner's promotion, or room for it",
                    () -> five.group("a", 0).voters().size() != 3);
            five.world.runFor(millis);

            five.machine(lost).losePower();

            five.write(1);
            five.move(0, five.running().subList(1, 4));
            five.awaitAgreement();
        }
    }

    @Test
    void fourVotersCommitOnlyWithThree() {
        cluster.lead("a");
        Group group = cluster.group("a", 0);
        group.moveTo(List.of("a", "b", "d"));
        cluster.await("four voters", () -> group.voters().size() == 4);
        group.moveTo(List.of());
        cluster.write(3);
        cluster.machine("b").kill();
        cluster.write(1);

        cluster.machine("c").kill();
        CompletableFuture<Object> write = cluster.propose("a", 0, 10);
        cluster.world.runFor(10_000);

        assertThat(write).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void aCutThatHalvesFourVotersCommitsNothingOnEitherSide(String withLeader) {
        cluster.lead("a");
        Group group = cluster.group("a", 0);
        group.moveTo(List.of("a", "b", "d"));
        cluster.await("four voters", () -> group.voters().size() == 4);
        group.moveTo(List.of());
        cluster.write(3);

        cluster.world.network().isolate(List.of("a", withLeader));
        CompletableFuture<Object> write = cluster.propose("a", 0, 10);
        cluster.world.runFor(10_000);

        assertThat(write).isCompletedExceptionally();
        assertThat(cluster.leaders(0)).isEmpty();
        cluster.world.network().heal();
        cluster.move(0, List.of("a", "b", "d"));
        cluster.write(1);
        cluster.awaitAgreement();
    }

    @Test
    void aDeadVoterIsReplacedAndDeletesItsReplicaWhenItReturns() {
        cluster.write(50);
        cluster.machine("c").losePower();

        cluster.move(0, List.of("a", "b", "d"));
        cluster.move(0, List.of("d", "e", "f"));
        cluster.world.runFor(5000);
        cluster.start("c");
        cluster.world.runFor(5000);

        assertThat(cluster.group("c", 0)).isNull();
        assertThat(cluster.ledger("c", 0).isClosed()).isTrue();
    }

    @Test
    void aFounderCanLeaveAndComeBack() {
        cluster.write(5);

        cluster.move(0, List.of("a", "b", "d"));
        cluster.move(0, TestCluster.ABC);
        cluster.write(5);

        cluster.awaitAgreement();
        assertThat(cluster.group("c", 0).voters()).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aNewLeaderFinishesAMoveThatLeftTwoVoters() {
        cluster.replaceFailedVoterUntilTwoAreLeftOn("b");

        cluster.machine("a").kill();
        cluster.start("a");

        cluster.await("three voters", () -> cluster.group("b", 0).isSettled());
        assertThat(cluster.group("b", 0).voters()).containsExactlyInAnyOrder("a", "b", "d");
    }

    @Test
    void aLiveVoterIsNotRemovedWhileTheOtherIsDead() {
        cluster.lead("a");
        cluster.machine("c").losePower();

        cluster.group("a", 0).moveTo(List.of("a", "c", "d"));
        cluster.world.runFor(10_000);

        assertThat(cluster.group("a", 0).voters()).contains("b");
        cluster.write(1);
    }

    @Test
    void aLoneVoterServesAndRestarts() {
        TestCluster lone = new TestCluster(1, 1, 1, ReplicationSettings.tiny());
        lone.write(200);
        lone.machine("a").losePower();
        lone.start("a");

        lone.world.await(lone.group(lone.awaitLeader(0), 0).readBarrier(), 1000);

        assertThat(lone.ledger("a", 0).size()).isEqualTo(200);
    }
}
