package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups that have lost more than one replica wait for an operator, and then go on from the best log left. */
class AcceptLossTest {
    private TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());

    @ParameterizedTest
    @CsvSource({"old, old", "old, empty", "empty, empty", "old, damaged"})
    void twoForgetfulDisksWaitForTheWord(String diskOfA, String diskOfB) {
        cluster.machine("c").kill();
        cluster.write(200);
        cluster.awaitSameValues("a", "b");
        Drive.Image oldA = cluster.drive("a").copy();
        Drive.Image oldB = cluster.drive("b").copy();
        int left = diskOfA.equals("old") ? cluster.history(0).size() : 5;
        cluster.write(10);
        forget("a", diskOfA, oldA);
        forget("b", diskOfB, oldB);
        cluster.nodes.forEach(cluster::start);

        assertStalls(List.of(), List.of("a", "b"));
        cluster.history(0).keepOnly(left);
        cluster.acceptLoss(List.of());

        cluster.awaitAgreement();
        assertThat(cluster.ledger("c", 0).size()).isEqualTo(left);
        assertThat(cluster.history(0).hasResumedAfterLoss).isTrue();
        cluster.machine("a").kill();
        cluster.write(1);
    }

    @Test
    void aFollowerThatInheritsKnowsEveryAcknowledgedValueToBeCertain() {
        TestCluster three = TestCluster.ofThree(ReplicationSettings.defaults());
        three.history(0).needsConfirmations = true;
        three.machine("c").kill();
        three.write(3);
        three.machine("a").kill();
        three.machine("b").losePower();
        List.of("b", "c").forEach(three::start);
        three.world.runFor(5_000);

        three.acceptLoss(List.of("a"));

        three.awaitLeader(0);
        assertThat(three.history(0).hasResumedAfterLoss).isTrue();
        assertThat(three.history(0).certainValues).isGreaterThanOrEqualTo(5 + 3);
    }

    @Test
    void anAbsentNodeMustBeNamedAndLosesItsLaterEntriesIfItReturns() {
        cluster.machine("c").kill();
        cluster.write(200);
        cluster.machine("a").kill();
        forget("b", "empty", null);
        cluster.start("b");
        cluster.start("c");

        assertStalls(List.of("a"), List.of("b"));
        cluster.acceptLoss(List.of("b"));
        assertStalls(List.of("a"), List.of("b"));
        cluster.history(0).keepOnly(5);
        cluster.acceptLoss(List.of("a"));
        cluster.write(3);
        cluster.start("a");
        cluster.world.runFor(5000);

        assertThat(cluster.ledger("a", 0).values())
                .hasSize(8)
                .isEqualTo(cluster.ledger("c", 0).values());
    }

    @Test
    void soDoesOneThatTookPartInAnEarlierReopeningOfTheSameBackups() {
        List<Drive.Image> backups =
                cluster.nodes.stream().map(node -> cluster.drive(node).copy()).toList();
        restoreFirst(3, backups);
        cluster.world.runFor(5000);
        cluster.acceptLoss(List.of());
        cluster.write(3);
        cluster.awaitAgreement();
        restoreFirst(2, backups);

        assertStalls(List.of("c"), List.of("a", "b"));
        cluster.history(0).keepOnly(5);
        cluster.acceptLoss(List.of("c"));
        cluster.write(6);
        cluster.start("c");
        cluster.world.runFor(5000);

        assertThat(cluster.ledger("c", 0).values())
                .hasSize(11)
                .isEqualTo(cluster.ledger("a", 0).values());
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "restarts", "cut"})
    void emptyDisksFollowAReopeningThatTakesLong(String meanwhile) {
        for (String node : List.of("b", "c")) {
            forget(node, "empty", null);
        }
        List.of("b", "c").forEach(cluster::start);
        cluster.world.runFor(5000);
        cluster.ledger("a", 0).setBacklog(true);
        cluster.acceptLoss(List.of());
        if (meanwhile.equals("restarts")) {
            List.of("b", "c").forEach(node -> cluster.machine(node).kill());
            List.of("b", "c").forEach(cluster::start);
        }
        cluster.world.runFor(5000);

        cluster.ledger("a", 0).setBacklog(false);
        if (meanwhile.equals("cut")) {
            cluster.drop((_, _) -> true);
            cluster.world.runFor(5000);
            cluster.drop((_, _) -> false);
        }

        cluster.awaitAgreement();
        cluster.write(1);
    }

    @Test
    void aLoneSurvivorWaitsForASecondNode() {
        cluster.machine("a").kill();
        cluster.machine("b").kill();
        assertStalls(List.of("a", "b"), List.of());

        cluster.acceptLoss(List.of("a", "b"));

        assertStalls(List.of("a", "b"), List.of());
        assertThat(cluster.history(0).hasResumedAfterLoss).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aRebuildThatLosesASecondVoterIsFinishedWithoutLoss(String gone) {
        cluster = new TestCluster(1, 4, 1, ReplicationSettings.tiny());
        cluster.write(5);
        String watched = gone.equals("a") ? "b" : "a";
        cluster.replaceFailedVoterUntilTwoAreLeftOn(watched);
        cluster.machine(gone).losePower();
        // c is named too, since its removal is not known to be committed.
        assertStalls(List.of(gone, "c"), List.of());

        cluster.acceptLoss(List.of(gone, "c"));

        cluster.write(1);
        cluster.start("c");
        cluster.move(0, List.of(watched, "c", "d"));
        cluster.awaitAgreement();
    }

    @Test
    void theWordDoesNothingToAGroupThatCanHealItself() {
        forget("a", "empty", null);
        cluster.start("a");

        for (int i = 0; i < 100; i++) {
            cluster.acceptLoss(List.of());
            cluster.world.runFor(50);
        }

        cluster.awaitAgreement();
        assertThat(cluster.history(0).hasResumedAfterLoss).isFalse();
    }

    @Test
    void newGroupsAreStillFoundedOnDisksThatOnceForgot() {
        cluster = new TestCluster(1, 3, 1, ReplicationSettings.tiny());
        cluster.write(1);
        for (String node : List.of("a", "b")) {
            cluster.machine(node).kill();
            cluster.drive(node).restore(cluster.drive(node).copy(), false);
            cluster.start(node);
            cluster.awaitAgreement();
        }

        cluster.write(cluster.addGroup(), 1, 0);
    }

    @Test
    void twoCopiesFromBeforeAGroupWasFoundedDoNotFoundItAgain() {
        cluster.machine("c").kill();
        Drive.Image oldA = cluster.drive("a").copy();
        Drive.Image oldB = cluster.drive("b").copy();
        cluster.start("c");
        int id = cluster.addGroup();
        cluster.write(id, 1, 0);
        cluster.awaitAgreement();
        cluster.machine("c").kill();
        cluster.write(id, 3, 0);
        forget("a", "old", oldA);
        forget("b", "old", oldB);

        cluster.nodes.forEach(cluster::start);

        assertThat(cluster.world.runUntil(() -> !cluster.leaders(id).isEmpty(), 20_000))
                .isFalse();
    }

    static LongStream seeds() {
        return LongStream.iterate(Long.getLong("firstSeed", 0), seed -> seed + 1)
                .limit(Long.getLong("seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aReopeningSurvivesCrashesAndFailingDisks(long seed) {
        cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        cluster.write(0, cluster.world.random().nextInt(100), 1000);
        cluster.awaitAgreement();
        forget("a", "empty", null);
        forget("b", "empty", null);
        cluster.start("a");
        cluster.start("b");

        for (int i = 0; i < 6; i++) {
            cluster.world.runFor(cluster.world.random().nextInt(4000));
            cluster.acceptLoss(List.of());
            String node = cluster.world.pick(cluster.nodes);
            cluster.drive(node).failSyncs(cluster.world.chance(0.3) ? 0.5 : 0);
            cluster.world.runFor(cluster.world.random().nextInt(600));
            cluster.machine(node).losePower();
            cluster.drive(node).mend();
            cluster.start(node);
        }
        cluster.world.runFor(5000);
        cluster.acceptLoss(List.of());

        cluster.write(1);
        cluster.awaitAgreement();
    }

    /** Stops every node, and starts only the restored ones. */
    private void restoreFirst(int count, List<Drive.Image> backups) {
        cluster.nodes.forEach(node -> cluster.machine(node).kill());
        for (int i = 0; i < count; i++) {
            cluster.drive(cluster.nodes.get(i)).restore(backups.get(i), false);
            cluster.start(cluster.nodes.get(i));
        }
    }

    private void forget(String node, String how, Drive.Image old) {
        cluster.machine(node).kill();
        Drive drive = cluster.drive(node);
        switch (how) {
            case "old" -> drive.restore(old, true);
            case "empty" -> drive.wipe();
            default ->
                drive.fileNames().stream()
                        .filter(name -> !name.equals("identity"))
                        .forEach(name -> drive.corrupt(name, 0));
        }
    }

    private void assertStalls(List<String> absent, List<String> forgetful) {
        cluster.world.runFor(5000);
        assertThat(cluster.world.runUntil(() -> !cluster.leaders(0).isEmpty(), 15_000))
                .as("serving")
                .isFalse();
        assertThat(cluster.stalls()).singleElement().satisfies(stall -> {
            assertThat(stall.absent()).isEqualTo(absent);
            assertThat(stall.forgetful()).isEqualTo(forgetful);
            assertThat(stall.cause())
                    .isEqualTo(forgetful.isEmpty() ? Stall.Cause.ABSENT_NODES : Stall.Cause.LOST_DISKS);
        });
    }
}
