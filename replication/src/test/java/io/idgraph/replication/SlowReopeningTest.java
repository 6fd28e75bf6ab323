package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of copies whose heir, a, takes long to reopen it. */
class SlowReopeningTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());

    @BeforeEach
    void restore() {
        cluster.world.runFor(1000);
        for (String node : ABC) {
            cluster.machine(node).kill();
            cluster.drive(node).restore(cluster.drive(node).copy(), false);
        }
        ABC.forEach(cluster::start);
        cluster.world.runFor(5000);
        ABC.forEach(node -> cluster.ledger(node, 0).setBacklog(true));
        cluster.host("a").acceptLoss(List.of(0), List.of());
        cluster.world.runFor(500);
    }

    @Test
    void isNotTakenForAbsent() {
        cluster.world.runFor(10_000);
        cluster.acceptLoss(List.of("a"));

        assertThat(cluster.stalls()).singleElement().matches(Stall::isReopening);
        assertThat(cluster.host("a").stalls()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19})
    void norIsItWhenItsLastAnswerGrowsOldInTheMiddleOfTheRunnerUpsTask(int readsBefore) {
        var reads = new AtomicInteger();
        cluster.onHint = node -> {
            if (node.equals("b") && reads.getAndIncrement() == readsBefore) {
                cluster.machine("b").skipMonotonicClock(2000);
            }
        };

        cluster.world.runFor(3000);

        assertThat(reads).hasValueGreaterThan(readsBefore);
        assertThat(cluster.stalls()).singleElement().extracting(Stall::best).isEqualTo("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 700, 5000})
    void aRivalThatFinishesSecondUndoesNoWrite(int millisUntilElection) {
        haveBReopenToo();
        serveFromAAndC();
        cluster.world.runFor(3000);

        cluster.ledger("b", 0).setBacklog(false);
        cluster.world.runFor(millisUntilElection);
        String leader = cluster.awaitLeader(0);
        cluster.machine(leader).kill();
        cluster.world.runFor(3000);
        cluster.start(leader);

        cluster.awaitAgreement();
        cluster.write(1);
    }

    @Test
    void norDoesOneThatWasPausedAndReturnsToALeader() {
        serveWhileTheRivalIsPaused();

        cluster.machine("b").resume();

        assertKeepsEveryWrite();
    }

    @Test
    void norOneThatReturnsWhileThereIsNone() {
        serveWhileTheRivalIsPaused();
        String leader = cluster.awaitLeader(0);
        cluster.machine(leader).kill();

        cluster.machine("b").resume();
        cluster.world.runFor(5000);
        cluster.start(leader);

        assertKeepsEveryWrite();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRivalThatHasFinishedUnseenKeepsTheFirstFromServing(boolean survivorRestarts) {
        haveBFinishUnseen();
        if (survivorRestarts) {
            cluster.machine("c").kill();
            cluster.start("c");
        }
        cluster.ledger("a", 0).setBacklog(false);

        cluster.assertServesNothing("a", "c");

        assertThat(cluster.stalls()).singleElement().extracting(Stall::absent).isEqualTo(List.of("b"));
    }

    @Test
    void andIsOutrankedOnceItIsNamedAsGoneToo() {
        haveBFinishUnseen();
        cluster.ledger("a", 0).setBacklog(false);
        cluster.world.runFor(15_000);
        cluster.acceptLoss(List.of("b"));
        cluster.write(3);
        String leader = cluster.awaitLeader(0);
        cluster.machine(leader).kill();

        cluster.machine("b").resume();
        cluster.world.runFor(5000);
        cluster.start(leader);

        assertKeepsEveryWrite();
    }

    @Test
    void aSurvivorThatDiesMeanwhileIsNotWaitedFor() {
        cluster.machine("c").kill();

        cluster.ledger("a", 0).setBacklog(false);

        cluster.write(1);
    }

    @Test
    void aReopeningThatNobodyIsLeftToFollowIsReportedAsAStall() {
        List.of("b", "c").forEach(node -> cluster.machine(node).kill());
        cluster.ledger("a", 0).setBacklog(false);
        cluster.world.runFor(20_000);
        assertThat(cluster.stalls()).singleElement().extracting(Stall::absent).isEqualTo(List.of("b", "c"));

        List.of("b", "c").forEach(cluster::start);
        cluster.world.runFor(5000);
        cluster.acceptLoss(List.of());

        cluster.write(1);
    }

    /** It is paused with its checkpoint written, before it has told anybody. */
    private void haveBFinishUnseen() {
        haveBReopenToo();
        cluster.ledger("b", 0).setBacklog(false);
        cluster.await("b's checkpoint", () -> cluster.host("b").stalls().isEmpty());
        cluster.machine("b").pause();
    }

    /** The operator takes a for gone, but it is only cut off. */
    private void haveBReopenToo() {
        cluster.world.network().isolate(List.of("a"));
        cluster.world.runFor(5000);
        cluster.acceptLoss(List.of("a"));
        assertThat(cluster.stalls()).hasSize(2).allMatch(Stall::isReopening);
        cluster.world.network().heal();
    }

    private void serveFromAAndC() {
        List.of("a", "c").forEach(node -> cluster.ledger(node, 0).setBacklog(false));
        cluster.write(3);
    }

    private void serveWhileTheRivalIsPaused() {
        haveBReopenToo();
        cluster.machine("b").pause();
        serveFromAAndC();
        cluster.world.runFor(60_000);
        cluster.write(3);
        cluster.ledger("b", 0).setBacklog(false);
    }

    private void assertKeepsEveryWrite() {
        cluster.world.runFor(15_000);
        assertThat(cluster.ledger(cluster.awaitLeader(0), 0).values())
                .hasSize(cluster.history(0).size());
    }
}
