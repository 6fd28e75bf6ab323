package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restarted replica that stores entries as they come, and is far from having applied them. */
class LaggingReplicaTest {
    static LongStream seeds() {
        return LongStream.range(0, 10);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLaggardWithTheLongestLogDoesNotKeepTheOtherSurvivorFromServing(long seed) {
        TestCluster cluster = withLaggingB(seed);
        cluster.drop((to, message) -> to.equals("c") && TestCluster.carriesEntries(message));
        cluster.write(1);
        int acknowledged = cluster.ledger("a", 0).size();

        cluster.machine("a").kill();
        cluster.drop((_, _) -> false);

        assertThat(cluster.world.runUntil(() -> cluster.leaders(0).contains("c"), 4000))
                .as("c leading")
                .isTrue();
        assertThat(cluster.ledger("c", 0).size()).isEqualTo(acknowledged);
        cluster.write(3);
        assertThat(cluster.ledger("b", 0).size()).isLessThan(acknowledged);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLaggardThatIsNotInTheWayLeavesTheElectionToTheOther(long seed) {
        TestCluster cluster = withLaggingB(seed);
        cluster.world.runFor(500);

        cluster.machine("a").kill();

        assertThat(cluster.world.runUntil(
                        () -> cluster.leaders(0).contains("c")
                                || "b".equals(cluster.group("c", 0).leader()),
                        2000))
                .isTrue();
        assertThat(cluster.leaders(0)).containsExactly("c");
    }

    @Test
    void aLaggardCatchesUpWhileWritesComeAsFastAsItAppliesThem() {
        TestCluster cluster = withSlowB(500);
        writeTwiceASecond(cluster, 90);

        assertThat(cluster.group("b", 0).isCaughtUp()).isTrue();
    }

    @Test
    void andWhileTheyComeTwiceAsFastIfNoOtherFollowerCouldTakeOver() {
        TestCluster cluster = withSlowB(1_000);
        while (cluster.group("b", 0) == null) {
            writeTwiceASecond(cluster, 1);
        }
        assertThat(cluster.group("b", 0).isCaughtUp()).isFalse();
        cluster.machine("c").kill();
        for (int second = 0; second < 90 && !cluster.group("b", 0).isCaughtUp(); second++) {
            assertThat(writeTwiceASecond(cluster, 1).getMax()).isLessThan(2_100);
        }
        assertThat(cluster.group("b", 0).isCaughtUp()).isTrue();

        for (int second = 0; second < 200; second++) {
            writeTwiceASecond(cluster, 1);
            assertThat(cluster.group("b", 0).stalenessMillis()).isLessThan(30_000);
            assertThat(cluster.group("a", 0).laggards()).isEmpty();
        }
    }

    @Test
    void orIfNoNodeCouldReplaceIt() {
        TestCluster cluster = withSlowB(1_000);
        writeTwiceASecond(cluster, 90);

        assertThat(cluster.group("b", 0).isCaughtUp()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "it cannot be told from one that is stuck", withExceptions = AssertionError.class)
    void evenWithASixteenthOfTheirSpeed() {
        TestCluster cluster = withSlowB(8_000);
        for (int second = 0; second < 300 && !isCaughtUp(cluster.group("b", 0)); second++) {
            writeTwiceASecond(cluster, 1);
        }
        assertThat(isCaughtUp(cluster.group("b", 0))).isTrue();
    }

    private static boolean isCaughtUp(Group replica) {
        return replica != null && replica.isCaughtUp();
    }

    @Test
    void otherwiseItsLeaderNamesItForReplacementUntilItRecovers() {
        TestCluster cluster = slowB(withLaggingBAndSpareNode(), 1_000);
        cluster.await("b to have loaded", () -> !cluster.host("b").isLoading());
        writeTwiceASecond(cluster, 50);
        assertThat(cluster.group("a", 0).laggards()).isEmpty();
        writeTwiceASecond(cluster, 15);
        assertThat(cluster.group("a", 0).laggards()).containsExactly("b");

        cluster.ledger("b", 0).setMillisPerValue(0);
        writeTwiceASecond(cluster, 10);
        assertThat(cluster.group("a", 0).laggards()).isEmpty();
    }

    @Test
    void andWaitsForItIfNoReplacementComes() {
        TestCluster cluster = slowB(withLaggingBAndSpareNode(), 1_000);
        writeTwiceASecond(cluster, 200);
        for (int second = 0; second < 400 && !cluster.group("b", 0).isCaughtUp(); second++) {
            writeTwiceASecond(cluster, 1);
        }
        assertThat(cluster.group("b", 0).isCaughtUp()).isTrue();
    }

    @Test
    void aSlowLearnerBesideSoundVotersIsWaitedForOnlyOnceItsMoveIsLongOverdue() {
        var cluster = new TestCluster(1, 4, 1, ReplicationSettings.defaults());
        cluster.write(5);
        cluster.lead("a");
        cluster.group("a", 0).awaitLearners(_ -> false);
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        writeTwiceASecond(cluster, 5);
        cluster.machine("d").pause();
        writeTwiceASecond(cluster, 20);
        cluster.ledger("d", 0).setMillisPerValue(1_500);
        cluster.machine("d").resume();

        assertThat(writeTwiceASecond(cluster, 240).getMax()).isLessThan(100);
        assertThat(writeTwiceASecond(cluster, 120).getMax()).isGreaterThan(400);
    }

    @Test
    void oneThatHasFarToGoButGainsIsNotNamed() {
        TestCluster cluster = withSlowB(0);
        cluster.awaitAgreement();
        cluster.machine("b").pause();
        writeTwiceASecond(cluster, 200);
        cluster.ledger("b", 0).setMillisPerValue(300);
        cluster.machine("b").resume();
        for (int second = 0; second < 150; second++) {
            writeTwiceASecond(cluster, 1);
            assertThat(cluster.group("a", 0).laggards()).isEmpty();
        }
        assertThat(cluster.group("b", 0).isCaughtUp()).isFalse();
    }

    private static TestCluster withSlowB(long millisPerValue) {
        return slowB(withLaggingB(1), millisPerValue);
    }

    private static TestCluster slowB(TestCluster cluster, long millisPerValue) {
        writeTwiceASecond(cluster, 20);
        cluster.ledger("b", 0).setMillisPerValue(millisPerValue);
        cluster.ledger("b", 0).setBacklog(false);
        return cluster;
    }

    @ParameterizedTest
    @CsvSource({"1500, true", "1000000, true", "1000000, false"})
    void aVoterThatIsMuchSlowerThanTheWritesDelaysNoneIfItCanBeReplacedOrIsStuck(
            long millisPerValue, boolean hasSpareNode) {
        TestCluster cluster = hasSpareNode ? withLaggingBAndSpareNode() : withLaggingB(1);
        cluster.ledger("b", 0).setMillisPerValue(millisPerValue);
        cluster.ledger("b", 0).setBacklog(false);

        assertThat(writeTwiceASecond(cluster, 90).getMax()).isLessThan(100);
    }

    @Test
    void aLaggardDelaysWritesOnlyALittleAndNotOnceItIsDead() {
        TestCluster cluster = withLaggingB(1);
        writeTwiceASecond(cluster, 20);
        cluster.ledger("b", 0).setMillisPerValue(500);
        cluster.ledger("b", 0).setBacklog(false);
        assertThat(writeTwiceASecond(cluster, 35).getMax()).isLessThan(600);
        assertThat(writeTwiceASecond(cluster, 1).getMin()).isGreaterThan(400);

        cluster.machine("b").kill();
        cluster.world.runFor(1500);

        assertThat(writeTwiceASecond(cluster, 30).getMax()).isLessThan(100);
    }

    /** Gives the writes' waits. */
    private static LongSummaryStatistics writeTwiceASecond(TestCluster cluster, int seconds) {
        var waits = new LongSummaryStatistics();
        for (int i = 0; i < 2 * seconds; i++) {
            long began = cluster.world.millis();
            cluster.write(0, 1, 128 << 10);
            waits.accept(cluster.world.millis() - began);
            cluster.world.runFor(490);
        }
        return waits;
    }

    private static TestCluster withLaggingB(long seed) {
        return lagB(TestCluster.ofThree(seed, ReplicationSettings.defaults()));
    }

    private static TestCluster withLaggingBAndSpareNode() {
        var cluster = new TestCluster(1, 4, 1, ReplicationSettings.defaults());
        cluster.write(5);
        cluster.lead("a");
        cluster.awaitAgreement();
        return lagB(cluster);
    }

    private static TestCluster lagB(TestCluster cluster) {
        cluster.machine("b").kill();
        cluster.write(20);
        Ledger old = cluster.ledger("b", 0);
        cluster.start("b");
        cluster.await("b's new state", () -> !old.equals(cluster.ledger("b", 0)));
        cluster.ledger("b", 0).setBacklog(true);
        cluster.world.runFor(2000);
        cluster.write(5);
        return cluster;
    }
}
