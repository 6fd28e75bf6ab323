package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses that leave no sign in the files. */
class SubtleLossTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotTakenWhileTheThirdWasAwayIsNotBelieved(boolean rebooted) {
        cluster.machine("c").kill();
        cluster.world.runFor(2000);
        Drive.Image old = cluster.drive("b").copy();
        writeAndStop(rebooted);

        cluster.drive("b").restore(old, true);

        assertWaitsForAAndLosesNothing();
    }

    @Test
    void norAfterAnyNumberOfRestartsBesideTheLaggard() {
        cluster.machine("c").kill();
        cluster.world.runFor(2000);
        Drive.Image old = cluster.drive("b").copy();
        writeAndStop(true);
        cluster.drive("b").restore(old, true);

        for (int i = 0; i < 4; i++) {
            cluster.start("b");
            cluster.start("c");
            cluster.world.runFor(3000);
            cluster.machine("c").kill();
            stop("b", i == 2);
        }

        assertWaitsForAAndLosesNothing();
    }

    @Test
    void aCopyPutBackWithinMillisecondsIsCaught() {
        cluster.machine("c").kill();
        Drive.Image old = cluster.drive("b").copy();
        writeAndStop(false);

        cluster.drive("b").restore(old, true);

        assertWaitsForAAndLosesNothing();
    }

    /** The directory was in use meanwhile under another path or user, or on another machine. */
    @Test
    void aNoteFromAnEarlierRunVouchesForNothing() {
        cluster.machine("b").kill();
        byte[] outdated = cluster.machine("b").start().disk().lastNote();
        cluster.machine("b").kill();
        cluster.start("b");
        cluster.awaitAgreement();
        cluster.machine("c").kill();
        cluster.world.runFor(2000);
        Drive.Image old = cluster.drive("b").copy();
        writeAndStop(false);

        cluster.drive("b").restore(old, true);
        cluster.machine("b").start().disk().note(outdated);
        cluster.machine("b").kill();

        assertWaitsForAAndLosesNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageToTheLastFrameIsNoTornWrite(boolean rebooted) {
        cluster.machine("c").kill();
        writeAndStop(rebooted);

        String newest = cluster.drive("b").fileNames().getLast();
        cluster.drive("b").corrupt(newest, cluster.drive("b").lastNonZeroByte(newest));

        assertWaitsForAAndLosesNothing();
    }

    /** Were b to elect c at once, a's writes would be gone. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void aSnapshotOfTheLastMomentLosesNothingIfAllReturn(long seed) {
        TestCluster three = TestCluster.ofThree(seed, ReplicationSettings.defaults());
        three.machine("c").losePower();
        Drive.Image old = three.drive("b").copy();
        three.write(3);
        three.nodes.forEach(node -> three.machine(node).losePower());
        three.drive("b").restore(old, true);
        three.drop((to, message) -> message instanceof Message.VoteRequest
                && three.world.currentMachine().name().equals("a"));

        three.nodes.forEach(three::start);

        three.write(1);
        three.awaitAgreement();
    }

    @Test
    void aForgetfulReplicaGrantsNoVoteBeforeItHasCaughtUp() {
        cluster.machine("b").kill();
        cluster.drive("b").wipe();
        cluster.start("b");
        cluster.await("b answering", () -> cluster.group("b", 0) != null);
        cluster.world.runFor(1000);
        Drive.Image old = cluster.drive("b").copy();
        cluster.write(5);
        cluster.machine("b").kill();
        cluster.drive("b").restore(old, false);
        List<Message> votes = new ArrayList<>();
        cluster.drop((to, message) -> {
            if (message instanceof Message.Vote vote
                    && vote.granted()
                    && cluster.world.currentMachine().name().equals("b")) {
                votes.add(vote);
            }
            return to.equals("b") && TestCluster.carriesEntries(message);
        });
        cluster.start("b");
        cluster.world.runFor(1000);

        cluster.machine("a").kill();
        cluster.world.runFor(10_000);
        assertThat(votes).isEmpty();

        cluster.drop((to, message) -> false);
        cluster.write(1);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size())
                .isEqualTo(cluster.history(0).size());
    }

    private void writeAndStop(boolean rebooted) {
        cluster.write(3);
        stop("a", rebooted);
        stop("b", rebooted);
    }

    private void stop(String node, boolean rebooted) {
        if (rebooted) {
            cluster.machine(node).losePower();
        } else {
            cluster.machine(node).kill();
        }
    }

    private void assertWaitsForAAndLosesNothing() {
        cluster.start("b");
        cluster.start("c");
        cluster.assertWaitsForAAndLosesNothing();
    }
}
