package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cases that MicroRaft gets wrong, or handles too slowly, when left to itself. */
class LibraryWorkaroundsTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
    private EntryId last;

    @Test
    void noTimerKeepsAStoppedReplicaInMemory() {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        var stopped = new WeakReference<>(cluster.ledger("b", 0));
        cluster.machine("b").kill();
        cluster.start("b");
        cluster.world.runFor(5_000);

        System.gc();
        assertThat(stopped.get()).isNull();
        cluster.awaitAgreement();
    }

    @Test
    void aNewLeaderFindsALaggardInOneStepAndFeedsItFromBeyondTheWindow() {
        cluster.world.network().isolate(List.of("c"));
        cluster.write(3000);
        cluster.machine("a").kill();
        int[] refusals = {0};
        cluster.drop((to, message) -> {
            refusals[0] += message instanceof Message.Refused ? 1 : 0;
            assertThat(message).isNotInstanceOf(Message.FetchCheckpoint.class);
            return false;
        });

        cluster.world.network().heal();
        cluster.write(1);

        assertThat(refusals[0]).isBetween(1, 2);
    }

    @Test
    void appendsAreBoundedInBytes() {
        cluster.drop((to, message) -> {
            if (message instanceof Message.Append append) {
                assertThat(append.entries()).hasSizeLessThan(3);
            }
            return false;
        });

        for (int i = 0; i < 20; i++) {
            cluster.propose("a", 0, 600_000);
        }
        cluster.write(1);
    }

    @Test
    void aRestartJustBeforeTheWindowTurnsLeavesNoHoleInIt() {
        TestCluster small = TestCluster.ofThree(
                new ReplicationSettings(250, 1 << 20, 1, 1 << 30, 500, 0, 1 << 20, 0, 0, false, DiskShares.ALONE));
        small.write(470);
        small.machine("c").kill();
        small.write(15);
        small.world.runFor(1000);
        for (String node : List.of("a", "b")) {
            small.machine(node).kill();
            small.start(node);
        }
        small.write(30);

        small.start("c");

        small.awaitAgreement();
    }

    @Test
    void aVoterWithTheLongerLogLearnsTheHigherTermOfOneWithTheShorter() {
        cluster.drop((to, message) -> to.equals("c") && TestCluster.isAppend(message));
        cluster.write(1);

        cluster.machine("a").kill();
        cluster.machine("b").kill();
        cluster.sendAs("a", "c", new Message.VoteRequest(40, Message.Ballot.HANDOVER, EntryId.NONE, 0));
        cluster.drop((to, message) -> false);

        cluster.start("b");

        assertThat(cluster.awaitLeader(0)).isEqualTo("b");
    }

    @Test
    void aReplicaThatHasLostItsVoteDoesNotStand() {
        cluster.machine("a").kill();
        cluster.machine("b").kill();
        Entry removal = Entry.of(40, new Membership(List.of("a", "b"), List.of("c")));
        cluster.drop((to, message) -> {
            if (message instanceof Message.Call call) {
                last = call.caller().last();
            }
            return false;
        });
        cluster.world.runFor(3000);
        cluster.sendAs("a", "c", new Message.Append(40, last, 0, 1, false, List.of(removal)));
        assertThat(cluster.host("c").group(0).voters()).containsExactly("a", "b");

        int[] requests = {0};
        cluster.drop((to, message) -> {
            requests[0] += message instanceof Message.VoteRequest ? 1 : 0;
            return false;
        });
        cluster.world.runFor(5000);

        assertThat(requests[0]).isZero();
    }

    @Test
    void aLeaderCutOffWithOnlyALearnerStepsDown() {
        TestCluster four = new TestCluster(1, 4, 1, ReplicationSettings.defaults());
        four.lead("a");
        four.group("a", 0).moveTo(List.of("a", "b", "d"));
        four.await("the learner", () -> four.group("d", 0) != null);

        four.world.network().isolate(List.of("a", "d"));
        four.world.runFor(2000);

        assertThat(four.group("a", 0).isLeader()).isFalse();
    }
}
