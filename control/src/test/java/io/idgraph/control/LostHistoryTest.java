package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.PeerScreen;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster of three grows by n3, which then stays away while the others restart. */
class LostHistoryTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final long HOUR_MILLIS = 3_600_000;

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @Test
    void aNodeThatUnmarkedSnapshotsPredateIsKeptOutUntilItIsEmptied() {
        byte[] late = growAndThen(cluster.backUp(FOUNDERS, true));

        assertThat(FOUNDERS)
                .allSatisfy(node -> assertThat(objectionOf(node, late)).contains("empty directory"));

        world.machine("n3").drive().wipe();
        cluster.start("n3");
        assertThat(objectionOf("n0", descriptionOfNewcomer())).isNull();
    }

    @Test
    void soIsOneWhoseIdTheyHaveAsDecommissionedThoughNotItsFormerDisk() {
        cluster.up(4);
        world.runFor(1_000);
        byte[] former = descriptionOfNewcomer();
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.runFor(30_000);
        world.machine("n3").kill();
        world.machine("n3").drive().wipe();

        byte[] late = growAndThen(cluster.backUp(FOUNDERS, true));

        assertThat(FOUNDERS).allSatisfy(node -> {
            assertThat(objectionOf(node, late)).contains("empty directory");
            assertThat(objectionOf(node, former)).isNull();
        });
    }

    @Test
    void leftoversThatHaveRebootedKeepOutNoNodeOfARestore() {
        assertThat(objectionOf("n0", growAfterARestoreAndStartOlderDisks())).isNull();
    }

    @Test
    @ExpectedToFail(value = "they look just like those leftovers", withExceptions = AssertionError.class)
    void butSnapshotsFromBeforeAReopeningKeepOutItsNodes() {
        assertThat(objectionOf("n0", growAfterARestoreAndStartOlderDisks())).contains("snapshots");
    }

    @Test
    void afterAMarkedRestoreItComesInAtAnyMoment() {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        byte[] late = grow();
        restore.run();
        FOUNDERS.forEach(cluster::start);

        assertIsNeverKeptOut(FOUNDERS, late);
    }

    @Test
    void soItDoesAfterTheLossOfTheControlGroupIsAccepted() {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        byte[] late = grow();
        restore.run();
        world.machine("n1").drive().wipe();
        cluster.start("n0");
        cluster.start("n1");
        world.runFor(20_000);
        assertThat(cluster.control("n0").directory().lossSeconds()).isZero();
        var _ = cluster.control("n0").administration().acceptLoss(List.of("n2"));

        assertIsNeverKeptOut(List.of("n0", "n1"), late);
    }

    @Test
    void soItDoesAfterAPowerLoss() {
        byte[] late = grow();
        FOUNDERS.forEach(node -> world.machine(node).losePower());
        FOUNDERS.forEach(cluster::start);
        assertThat(isKeptOutForAMoment(FOUNDERS, late)).isFalse();

        cluster.start("n3"); // The others know of it, and so wait for it.

        assertIsNeverKeptOut(FOUNDERS, late);
    }

    @Test
    void andAfterASecondRestore() {
        assertIsNeverKeptOut(FOUNDERS, growBetweenRestores(0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void unlessWrongClocksHaveDatedTheAbandonedHistoryLater(boolean wereFastAtFirst) {
        byte[] late = growBetweenRestores(wereFastAtFirst ? HOUR_MILLIS : 0, wereFastAtFirst ? 0 : -HOUR_MILLIS);
        world.runFor(20_000);

        assertThat(FOUNDERS)
                .allSatisfy(node -> assertThat(objectionOf(node, late)).contains("clocks", "empty directory"));
    }

    @Test
    void evenByANodeThatIsItselfStarting() {
        byte[] late = growBetweenRestores(0, -HOUR_MILLIS);
        world.runFor(20_000);
        world.machine("n0").kill();
        cluster.start("n0");

        assertThat(judge("n0", "n3", late).isFinal()).isFalse();
        assertThat(world.runUntil(() -> judge("n0", "n3", late).isFinal(), 10_000))
                .isTrue();
    }

    @Test
    void andAfterTheClocksHaveBeenPutRight() {
        assertThat(objectionOf("n0", growBetweenRestoresAndCorrectClocks())).contains("clocks");
    }

    @Test
    @ExpectedToFail(value = "it then looks like a later restore", withExceptions = AssertionError.class)
    void andAfterARestartOnTopOfThat() {
        byte[] late = growBetweenRestoresAndCorrectClocks();
        world.machine("n0").kill();
        cluster.start("n0");
        world.runFor(10_000);

        assertThat(objectionOf("n0", late)).isNotNull();
    }

    @Test
    void withRightClocksTheLaterRestoreComesInThoughTheEarlierHasStartedFirst() {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        restoreWithClocksOff(restore, 0);
        world.runFor(20_000);
        Runnable earlier = cluster.backUp(FOUNDERS, true);
        restoreWithClocksOff(restore, 0);
        world.runFor(20_000);
        world.machine("n0").kill();
        cluster.start("n0");
        byte[] later = descriptionOf("n0");

        restoreWithClocksOff(earlier, 0);
        world.runFor(20_000);

        assertThat(judge("n1", "n0", later)).isNull();
    }

    @Test
    @ExpectedToFail(value = "only the clocks order two histories that serve", withExceptions = AssertionError.class)
    void andEvenIfItsOwnHistoryHasAControlLeader() {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        restoreWithClocksOff(restore, 0);
        world.runFor(20_000);
        byte[] late = grow();
        restoreWithClocksOff(restore, -HOUR_MILLIS);
        world.runFor(20_000);

        assertThat(objectionOf("n0", late)).isNotNull();
    }

    @Test
    void aNodeThatMissedALaterReopeningOfItsOwnHistoryKeepsNobodyOut() {
        restoreWithClocksOff(cluster.backUp(FOUNDERS, false), 0);
        world.runFor(20_000);
        grow();
        restoreWithClocksOff(cluster.backUp(FOUNDERS, false), 0);
        goOnWithoutTheFourth();
        world.machine("n0").kill();
        cluster.start("n0");
        cluster.start("n3");

        assertThat(judge("n3", "n0", descriptionOf("n0"))).isNull();
    }

    @Test
    void andEvenIfTheBackupListsIt() {
        cluster.up(4);
        world.runFor(1_000);
        byte[] late = growBetweenRestores(0, -HOUR_MILLIS);
        goOnWithoutTheFourth();

        assertThat(objectionOf("n0", late)).contains("clocks");
    }

    @Test
    void aNodeOfTheAbandonedHistoryStopsNoNodeOfTheLaterOne() {
        growBetweenRestores(0, 0);
        world.runFor(20_000);
        world.addMachine("n4");
        cluster.start("n4");
        world.runFor(5_000);
        world.machine("n4").kill();
        cluster.start("n4");
        cluster.start("n3");
        world.network().isolate(List.of("n3"));

        assertThat(judge("n3", "n4", descriptionOf("n4"))).isNull();
        world.runFor(5_000);
        assertThat(judge("n3", "n4", descriptionOf("n4"))).isNull();
    }

    /** Returns what n3 would say of itself at a start after the second restore, which has only begun. */
    private byte[] growBetweenRestores(long firstSkewMillis, long secondSkewMillis) {
        Runnable restore = cluster.backUp(FOUNDERS, false);
        restoreWithClocksOff(restore, firstSkewMillis);
        world.runFor(20_000);
        cluster.up(4);
        world.runFor(1_000);
        world.machine("n3").kill();
        cluster.start("n3");
        byte[] description = descriptionOfNewcomer();
        world.machine("n3").kill();
        world.runFor(90_000);
        restoreWithClocksOff(restore, secondSkewMillis - firstSkewMillis);
        return description;
    }

    private byte[] growAfterARestoreAndStartOlderDisks() {
        Runnable older = cluster.backUp(FOUNDERS, true);
        restoreWithClocksOff(cluster.backUp(FOUNDERS, false), 0);
        world.runFor(20_000);
        return growAndThen(older);
    }

    private byte[] growBetweenRestoresAndCorrectClocks() {
        byte[] late = growBetweenRestores(0, -HOUR_MILLIS);
        world.runFor(20_000);
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(HOUR_MILLIS));
        world.runFor(5_000);
        return late;
    }

    private void goOnWithoutTheFourth() {
        world.runFor(20_000);
        cluster.ask("n0", admin -> admin.acceptLoss(List.of("n3")));
        world.runFor(20_000);
    }

    private void restoreWithClocksOff(Runnable restore, long jumpMillis) {
        restore.run();
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(jumpMillis));
        FOUNDERS.forEach(cluster::start);
    }

    /** Returns what n3 would say of itself. */
    private byte[] grow() {
        cluster.up(4);
        world.runFor(1_000);
        byte[] description = descriptionOfNewcomer();
        world.machine("n3").kill();
        world.runFor(90_000);
        return description;
    }

    private byte[] growAndThen(Runnable mishap) {
        byte[] description = grow();
        mishap.run();
        FOUNDERS.forEach(cluster::start);
        world.runFor(20_000);
        assertThat(cluster.control("n0").directory().lossSeconds()).isPositive();
        return description;
    }

    private void assertIsNeverKeptOut(List<String> judges, byte[] late) {
        assertThat(isKeptOutForAMoment(judges, late)).isFalse();
        assertThat(cluster.control("n0").directory().lossSeconds()).isPositive();
    }

    private boolean isKeptOutForAMoment(List<String> judges, byte[] late) {
        return world.runUntil(() -> judges.stream().anyMatch(node -> objectionOf(node, late) != null), 20_000);
    }

    private byte[] descriptionOfNewcomer() {
        return descriptionOf("n3");
    }

    private byte[] descriptionOf(String node) {
        return new ByteWriter()
                .add(cluster.control(node).screen()::describeSelf)
                .toBytes();
    }

    private String objectionOf(String node, byte[] description) {
        PeerScreen.Objection objection = judge(node, "n3", description);
        return objection == null ? null : objection.reason();
    }

    private PeerScreen.Objection judge(String node, String peer, byte[] description) {
        return cluster.control(node).screen().objectionTo(peer, new ByteReader(description));
    }
}
