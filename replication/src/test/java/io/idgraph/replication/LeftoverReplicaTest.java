package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group moves from a, b and c to d, e and f, and replicas that never heard of it come back. */
class LeftoverReplicaTest {
    private static final List<String> DEF = List.of("d", "e", "f");
    private static final Hint BEFORE = new Hint(0, 1, ABC, List.of());
    private static final Hint AFTER = new Hint(0, 2, DEF, List.of());

    private final TestCluster cluster = new TestCluster(1, 6, 1, ReplicationSettings.tiny());
    private final Map<String, Drive.Image> backups = new TreeMap<>();

    @BeforeEach
    void moveWhileCIsAway() {
        cluster.write(5);
        cluster.awaitAgreement();
        ABC.forEach(node -> backups.put(node, cluster.drive(node).copy()));
        cluster.machine("c").kill();
        cluster.move(0, List.of("a", "b", "d"));
        cluster.move(0, DEF);
        cluster.write(5);
        cluster.world.runFor(3000);
        cluster.machine("a").kill();
        cluster.machine("b").kill();
        cluster.nodes.forEach(node -> cluster.hints.put(node, ABC.contains(node) ? BEFORE : AFTER));
    }

    @Test
    void oneWhoseOldPeersAreGoneFindsTheGroupAndLetsGoOfItsLog() {
        cluster.hints.put("c", AFTER);

        cluster.start("c");

        assertOnlyTheLiveGroupServes();
        assertThat(cluster.ledger("c", 0).isClosed()).isTrue();
    }

    @Test
    void oneWhoseOldPeersAreEmptyIsNoStallToAccept() {
        startEmpty("a");
        startEmpty("b");

        cluster.start("c");

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void aSnapshotAndAnEmptyDiskDoNotReviveTheOldGroup() {
        startEmpty("a");

        cluster.rebootOnSnapshot("b", backups.get("b"));
        cluster.start("c");

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void rebootedOnesWaitUntilTheyHaveAskedAround() {
        cluster.uninformed.addAll(ABC);
        ABC.forEach(node -> cluster.rebootOnSnapshot(node, backups.get(node)));
        cluster.world.runFor(2500);

        cluster.hints.put("a", AFTER);
        cluster.uninformed.remove("a");
        cluster.world.runFor(300);
        cluster.uninformed.clear();

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void andUntilNodesThatTheyNeverKnewHaveHadTimeToCall() {
        cluster.mayGoOnInDoubt = false;
        ABC.forEach(node -> cluster.rebootOnSnapshot(node, backups.get(node)));
        cluster.world.runFor(4000);

        cluster.hints.put("a", AFTER);

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void anOperatorsWordDoesNotAdmitOnesThatKnowOfTheirRemoval() {
        cluster.hints.put("a", AFTER);
        ABC.forEach(node -> cluster.rebootOnSnapshot(node, backups.get(node)));
        cluster.world.runFor(800);

        cluster.vouch();

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void restoredCopiesYieldToTheNewerReplicas() {
        cluster.hints.put("b", AFTER);

        restoreCopies();

        assertOnlyTheLiveGroupServes();
    }

    @Test
    void restoredCopiesWaitForTheHintedNodesUntilThoseAreNamedAsGone() {
        DEF.forEach(node -> cluster.machine(node).kill());
        cluster.hints.put("b", AFTER);
        restoreCopies();
        cluster.assertServesNothing("a", "b", "c");
        assertThat(cluster.stalls()).singleElement().extracting(Stall::absent).isEqualTo(DEF);

        cluster.history(0).keepOnly(5);
        cluster.acceptLoss(DEF);

        cluster.write(1);
        assertThat(cluster.group(cluster.awaitLeader(0), 0).voters()).containsExactlyInAnyOrderElementsOf(ABC);
    }

    @Test
    void aHistoryThatWasReopenedWithoutItsReplicasIsGivenUpWhenTheyHearOfIt() {
        DEF.forEach(node -> cluster.machine(node).kill());
        cluster.history(0).keepOnly(5);
        reopenCopies();
        cluster.write(1);
        long generation = cluster.group(cluster.awaitLeader(0), 0).generation();
        cluster.unawareOfLosses.addAll(DEF);
        DEF.forEach(cluster::start);
        cluster.await("two leaders", () -> cluster.leaders(0).size() == 2);

        DEF.forEach(node -> cluster.hints.put(node, new Hint(generation, 3, ABC, List.of())));

        cluster.world.runFor(300);
        assertThat(cluster.leaders(0)).singleElement().isIn(ABC);
        cluster.await("the dismissals", () -> DEF.stream().allMatch(node -> cluster.group(node, 0) == null));
        cluster.write(1);
    }

    @Test
    void anEarlierHistoryCannotTakeOverThroughASharedMember() {
        cluster.hints.clear();
        cluster.start("c");
        cluster.move(0, List.of("c", "d", "e"));
        cluster.nodes.forEach(node -> cluster.machine(node).kill());
        cluster.history(0).keepOnly(5);
        reopenCopies();
        cluster.write(1);
        cluster.awaitAgreement();
        String leader = cluster.awaitLeader(0);

        cluster.start("d");
        cluster.start("e");

        assertThat(cluster.world.runUntil(() -> !cluster.leaders(0).contains(leader), 10_000))
                .isFalse();
    }

    @Test
    void aHintAloneDeletesNothingAndAReopeningPassesIt() {
        long generation = 1L << 29;
        cluster.start("a");
        cluster.start("b");
        DEF.forEach(node -> cluster.hints.put(node, new Hint(generation, 3, ABC, List.of())));
        cluster.world.runFor(1000);
        cluster.assertServesNothing("d", "e", "f");
        assertThat(cluster.stalls()).singleElement().extracting(Stall::cause).isEqualTo(Stall.Cause.LOST_DISKS);

        cluster.acceptLoss(List.of());
        cluster.assertServesNothing("d", "e", "f"); // The later generation may be on c.
        cluster.acceptLoss(List.of("c"));

        cluster.write(1);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).size()).isEqualTo(11);
        assertThat(cluster.group(cluster.awaitLeader(0), 0).generation()).isGreaterThan(generation);
    }

    private void startEmpty(String node) {
        cluster.drive(node).wipe();
        cluster.hints.put(node, AFTER);
        cluster.start(node);
    }

    private void restoreCopies() {
        for (String node : ABC) {
            cluster.drive(node).restore(backups.get(node), false);
            cluster.start(node);
        }
    }

    private void reopenCopies() {
        restoreCopies();
        cluster.world.runFor(5000);
        cluster.acceptLoss(List.of());
    }

    private void assertOnlyTheLiveGroupServes() {
        assertThat(cluster.world.runUntil(
                        () -> !cluster.stalls().isEmpty() || !DEF.containsAll(cluster.leaders(0)), 10_000))
                .as("a stall, or a second leader")
                .isFalse();
        assertThat(ABC).allMatch(node -> cluster.group(node, 0) == null);
        cluster.write(1);
        cluster.awaitAgreement();
    }
}
