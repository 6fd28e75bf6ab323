package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sequence in which a weaker rule for rebooted disks loses a write. The {@link History} fails on any fork. */
class DiskRuleTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aSnapshotOfACleanlyStoppedNodeIsNotBelieved() {
        cluster.nodes.forEach(node -> cluster.machine(node).kill());
        Drive.Image old = cluster.drive("b").copy();
        cluster.start("a");
        cluster.start("b");
        cluster.write(1);
        cluster.machine("a").kill();

        cluster.rebootOnSnapshot("b", old);
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aRunningLeaderDoesNotVouch() {
        cluster.lead("c");
        Drive.Image old = cluster.drive("b").copy();
        // c hears nothing of the next election, and has not yet missed its followers when b returns.
        electBWithoutTelling("c");
        cluster.world.await(cluster.propose("b", 0, 10), 100);
        cluster.machine("a").pause();
        cluster.drop((_, _) -> false);

        cluster.rebootOnSnapshot("b", old);
        CompletableFuture<Object> y = cluster.propose("c", 0, 10);
        assertThat(y).isNotDone();
        cluster.world.runFor(20_000);

        assertThat(y).isCompletedExceptionally();
        assertThat(cluster.leaders(0)).isEmpty();
        cluster.machine("a").resume();
        cluster.write(1);
        cluster.awaitAgreement();
    }

    @Test
    void theNoteOfARunThatWasWaitingDoesNotVouch() {
        Drive.Image old = writeWhatOnlyAAndBHold();
        cluster.machine("a").kill();
        cluster.rebootOnSnapshot("b", old);
        cluster.world.runFor(1000);

        cluster.machine("b").kill();
        cluster.start("b");
        cluster.start("c");

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void noTimeoutLetsAReplicaVoteBeforeItHasTheBestLog() {
        Drive.Image old = writeWhatOnlyAAndBHold();
        cluster.drop((_, message) -> TestCluster.carriesEntries(message));
        cluster.rebootOnSnapshot("b", old);
        cluster.start("c");
        cluster.world.runFor(500);

        cluster.machine("a").kill();
        cluster.drop((_, _) -> false);

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aRebootedReplicaKeepsItsOwnBetterLog() {
        Drive.Image old = writeWhatOnlyAAndBHold();
        cluster.machine("a").losePower();

        cluster.rebootOnSnapshot("b", old);
        cluster.start("a");
        cluster.start("c");

        cluster.awaitAgreement();
        assertThat(cluster.ledger("c", 0).size()).isEqualTo(6);
    }

    @Test
    void theRollIsCalledAfreshWhenTheBestLogIsGone() {
        cluster.machine("b").losePower();
        cluster.machine("c").kill();
        Drive.Image withoutTail = cluster.drive("a").copy();
        cluster.propose("a", 0, 10);
        cluster.world.runFor(100);
        cluster.drop((_, message) -> TestCluster.carriesEntries(message));
        cluster.start("b");
        cluster.start("c");
        cluster.world.runFor(500);

        cluster.rebootOnSnapshot("a", withoutTail);
        cluster.drop((_, _) -> false);

        cluster.write(1);
        cluster.awaitAgreement();
    }

    @Test
    void aRebootedReplicaDoesNotVoteInTheHighestTermThatItHeard() {
        cluster.nodes.forEach(node -> cluster.machine(node).kill());
        cluster.drop((_, message) -> message instanceof Message.VoteRequest request && request.startId() != 7);
        cluster.start("c");
        cluster.world.runFor(100);
        cluster.sendAs("a", "c", voteRequest(40));
        cluster.machine("b").losePower();
        cluster.start("a");
        cluster.start("b");
        cluster.world.runFor(1000);
        cluster.machine("a").kill();
        List<Message.Vote> votes = new ArrayList<>();
        cluster.drop((_, message) -> (message instanceof Message.VoteRequest request && request.startId() != 7)
                || (message instanceof Message.Vote vote && !vote.isPreVote() && votes.add(vote)));

        cluster.sendAs("a", "b", voteRequest(40));

        assertThat(votes).singleElement().matches(vote -> vote.term() == 40 && !vote.granted());
    }

    @Test
    void anAnswerToAnEarlierStartDoesNotCount() {
        List<Message> answersOfA = new ArrayList<>();
        cluster.drop((_, message) ->
                message instanceof Message.Answer && cluster.sender().equals("a") && !answersOfA.add(message));
        cluster.rebootOnSnapshot("b", cluster.drive("b").copy());
        cluster.awaitAgreement();
        Drive.Image old = writeWhatOnlyAAndBHold();
        cluster.machine("a").kill();
        cluster.rebootOnSnapshot("b", old);
        cluster.start("c");
        cluster.world.runFor(500);

        cluster.sendAs("a", "b", answersOfA.getFirst());

        cluster.assertWaitsForAAndLosesNothing();
    }

    @Test
    void aVoteForAnEarlierStartDoesNotCount() {
        cluster.machine("a").kill();
        List<Message.VoteRequest> requests = new ArrayList<>();
        cluster.drop((_, message) -> message instanceof Message.VoteRequest request
                && (cluster.sender().equals("c")
                        || (request.ballot() != Message.Ballot.PRE_VOTE && requests.add(request))));
        cluster.await("b standing", () -> !requests.isEmpty());
        Message.VoteRequest request = requests.getFirst();

        cluster.sendAs("a", "b", new Message.Vote(request.term(), false, true, request.startId() + 1));
        assertThat(cluster.leaders(0)).isEmpty();

        cluster.sendAs("a", "b", new Message.Vote(request.term(), false, true, request.startId()));
        assertThat(cluster.leaders(0)).containsExactly("b");
    }

    @Test
    void threeRebootedNodesReopenTogetherWithoutALeap() {
        cluster.nodes.forEach(node -> cluster.machine(node).losePower());

        cluster.nodes.forEach(cluster::start);

        cluster.write(1);
        assertThat(cluster.history(0).hasResumedAfterLoss).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void twoRebootedNodesSayWhatTheyWaitForAndServeOnceVouchedFor(String absent) {
        cluster.nodes.forEach(node -> cluster.machine(node).losePower());
        List<String> present =
                cluster.nodes.stream().filter(node -> !node.equals(absent)).toList();
        present.forEach(cluster::start);
        cluster.assertServesNothing("a", "b", "c");
        assertThat(cluster.stalls()).singleElement().satisfies(stall -> {
            assertThat(stall.cause()).isEqualTo(Stall.Cause.UNPROVEN_DISKS);
            assertThat(stall.explanation()).contains("Start " + absent, "idgraph vouch " + String.join(" ", present));
        });

        cluster.vouch();

        cluster.write(1);
        assertThat(cluster.history(0).size()).isEqualTo(6);
        assertThat(cluster.history(0).hasResumedAfterLoss).isFalse();
    }

    @Test
    void disksMayBeVouchedForInAdvance() {
        cluster.nodes.forEach(node -> cluster.machine(node).losePower());

        List.of("b", "c")
                .forEach(node ->
                        cluster.start(node, ReplicationSettings.defaults().withTrustedDisk()));

        cluster.write(1);
        assertThat(cluster.history(0).size()).isEqualTo(6);
    }

    @Test
    void noWordOutweighsEvidence() {
        Drive.Image old = writeWhatOnlyAAndBHold();
        cluster.machine("a").kill();
        cluster.machine("b").losePower();
        cluster.drive("b").restore(old, false);

        cluster.start("b", ReplicationSettings.defaults().withTrustedDisk());
        cluster.start("c");
        cluster.vouch();

        cluster.assertWaitsForAAndLosesNothing();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void severalSnapshotsThatAreMarkedAsRestoredMakeTheCountersLeap(int restored) {
        List<Drive.Image> snapshots =
                cluster.nodes.stream().map(node -> cluster.drive(node).copy()).toList();
        writeWhatOnlyAAndBHold();
        cluster.nodes.forEach(node -> cluster.machine(node).losePower());
        cluster.history(0).keepOnly(5);
        for (int i = 0; i < restored; i++) {
            Machine machine = cluster.machine(cluster.nodes.get(i));
            machine.drive().restore(snapshots.get(i), true);
            cluster.world.await(ReplicaHost.markRestored(machine.start().disk()), 1000);
            machine.kill();
        }

        cluster.nodes.forEach(cluster::start);
        cluster.assertServesNothing("a", "b", "c");
        cluster.acceptLoss(List.of());

        cluster.write(1);
        assertThat(cluster.history(0).hasResumedAfterLoss).isTrue();
    }

    @Test
    void aFounderThatWasLateDoesNotCountAsASecondLostDisk() {
        cluster.unawareOfGroups.add("c");
        cluster.drop((_, message) -> message instanceof Message.CheckpointChunk);
        int id = cluster.addGroup();
        cluster.write(id, 1, 0);
        cluster.world.runFor(1000);
        cluster.machine("b").kill();
        cluster.drive("b").wipe();
        cluster.drop((_, _) -> false);
        cluster.unawareOfGroups.clear();

        cluster.start("b");

        cluster.write(id, 1, 0);
        cluster.awaitAgreement();
    }

    @Test
    void aLeaderThatCannotOpenItsTermIsReported() {
        cluster.drop((_, message) -> TestCluster.isAppend(message));
        cluster.machine("a").kill();

        cluster.world.runFor(10_000);

        assertThat(cluster.stalls()).extracting(Stall::cause).containsExactly(Stall.Cause.TERM_NOT_OPEN);
    }

    /** Leaves c down, and returns b's disk from before the write. */
    private Drive.Image writeWhatOnlyAAndBHold() {
        cluster.machine("c").kill();
        Drive.Image old = cluster.drive("b").copy();
        cluster.write(1);
        return old;
    }

    /** Hands the group to b over the head of its leader, which is cut off from all else. */
    private void electBWithoutTelling(String leader) {
        cluster.world.runFor(1000);
        boolean[] isTold = {false};
        cluster.drop((to, message) -> {
            boolean isCut = isTold[0] && (to.equals(leader) || cluster.sender().equals(leader));
            isTold[0] |= message instanceof Message.TakeOver;
            return isCut;
        });
        cluster.group(leader, 0).transferLeadership("b");
        cluster.await("two leaders", () -> cluster.leaders(0).size() == 2);
    }

    private static Message voteRequest(int term) {
        return new Message.VoteRequest(term, Message.Ballot.HANDOVER, new EntryId(term - 1, 1000), 7);
    }
}
