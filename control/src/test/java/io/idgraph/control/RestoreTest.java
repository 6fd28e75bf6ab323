package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.identity.ClusterId;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.replication.Counters;
import io.idgraph.replication.Holding;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories that are marked with one token go on as a new cluster. */
class RestoreTest extends MarkedNodesFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneBackupRestoredTwiceWithOneTokenGivesTwoClusters(boolean asSnapshots) {
        found(1, NODES);
        Runnable restore = cluster.backUp(NODES, asSnapshots);
        List<ClusterId> ids = new ArrayList<>(List.of(source));
        List<Long> eras = new ArrayList<>(List.of(0L));

        for (int round = 0; round < 2; round++) {
            restore.run();
            cluster.markAndStart(NODES, "word");
            assertRestored(NODES);
            assertThat(ids).noneMatch(cluster.idOf("n0")::agreesWith);
            assertThat(era()).isGreaterThan(eras.getLast());
            ids.add(cluster.idOf("n0"));
            eras.add(era());
        }
    }

    @Test
    void unmarkedCopiesWaitAndSayWhatToRun() {
        found(1, FOUNDERS);
        cluster.backUp(FOUNDERS, false).run();
        FOUNDERS.forEach(cluster::start);

        assertThat(world.runUntil(this::isAnyGroupLed, 120_000)).isFalse();
        assertThat(cluster.ask("n0", Administration::cluster).problems().toString())
                .contains("mark-restored");

        cluster.markAndStart(FOUNDERS, "word");
        assertRestored(FOUNDERS);
    }

    @Test
    void itWaitsForEveryListedNodeThatIsNotNamedAsGone() {
        found(1, NODES);
        cluster.backUp(NODES, false).run();
        List<String> present = List.of("n1", "n2", "n4");
        cluster.markAndStart(present, "word");

        assertThat(world.runUntil(this::isAnyGroupLed, 60_000)).isFalse();
        assertThat(present)
                .allSatisfy(node -> assertThat(cluster.problemsOf(node)).contains("restore_waits", "--gone n0,n3"));
        assertThat(giveUp("n4", "n3", "n2").absent())
                .as("a node that answers is not given up")
                .containsExactly("n0");
        assertThat(world.runUntil(this::isAnyGroupLed, 20_000)).isFalse();

        assertThat(giveUp("n2", "n0").isReopening()).isTrue();
        assertRestored(present);
    }

    @Test
    void aMarkedNodeThatNoSavedDirectoryListsYetTakesPart() {
        found(1, FOUNDERS);
        Runnable restore = cluster.backUp(FOUNDERS, false);
        cluster.up(4);
        world.machine("n3").kill();
        world.machine("n3").drive().corrupt("directory", 0);
        restore.run();

        cluster.markAndStart(NODES.subList(0, 4), "word");

        assertRestored(NODES.subList(0, 4));
    }

    @Test
    void nodesThatWereLeftOutAreRefusedAndKeepTheirData() {
        found(1, NODES);
        cluster.backUp(NODES, true);
        cluster.markAndStart(FOUNDERS, "word");
        giveUp("n0", "n3", "n4");
        assertRestored(FOUNDERS);

        cluster.markAndStart(List.of("n3"), "word");
        cluster.start("n4");
        world.runFor(1_000);
        List<List<Holding>> held = List.of(
                cluster.replicas("n3").holdings(), cluster.replicas("n4").holdings());
        world.runFor(120_000);

        assertThat(cluster.objection("n0", "n3").reason()).contains("gone on without it");
        assertThat(cluster.objection("n0", "n4").reason()).contains("another cluster");
        assertThat(held).allSatisfy(logs -> assertThat(logs).anyMatch(log -> log.index() > 0));
        assertThat(List.of(
                        cluster.replicas("n3").holdings(),
                        cluster.replicas("n4").holdings()))
                .isEqualTo(held);
        assertRestored(FOUNDERS);

        world.machine("n3").kill();
        world.machine("n3").drive().wipe();
        cluster.start("n3");
        assertRestored(NODES.subList(0, 4));
    }

    @Test
    void aNodeThatIsMarkedLateTakesNoPlanFromAnEarlierUseOfTheToken() {
        found(1, FOUNDERS);
        Runnable restoreOne = cluster.backUp(List.of("n0"), false);
        cluster.markAndStart(FOUNDERS, "word");
        assertRestored(FOUNDERS);

        restoreOne.run();
        cluster.markAndStart(List.of("n0"), "word");
        world.runFor(30_000);

        assertThat(cluster.control("n0").identity().isSealed()).isTrue();
    }

    @Test
    void nodesWithAnotherTokenAreNotCounted() {
        found(1, FOUNDERS);
        cluster.markAndStart(List.of("n0", "n1"), "word");
        cluster.markAndStart(List.of("n2"), "other");

        assertThat(world.runUntil(this::isAnyGroupLed, 30_000)).isFalse();
        assertThat(cluster.objection("n0", "n2").reason()).contains("token word", "token other");
    }

    @Test
    void aMarkIsTakenBackByOneWithoutAToken() {
        found(1, FOUNDERS);
        cluster.markAndStart(List.of("n0"), "word");
        world.runFor(10_000);

        cluster.mark("n0", null);
        cluster.start("n0");

        cluster.awaitServing(FOUNDERS);
        assertThat(cluster.idOf("n0")).isEqualTo(source);
    }

    @ParameterizedTest
    @CsvSource({"n0,n1,n2", "n2,n0,n1", "n1,n3,n4"})
    void oneSurvivorGoesOnWithTwoEmptyNodes(String survivor, String one, String other) {
        found(1, FOUNDERS);
        List<String> lost =
                FOUNDERS.stream().filter(node -> !node.equals(survivor)).toList();
        lost.forEach(this::lose);
        cluster.markAndStart(List.of(survivor), "word");
        for (String empty : List.of(one, other)) {
            cluster.start(
                    FOUNDERS.contains(empty) ? empty : world.addMachine(empty).name(), FOUNDERS);
        }

        assertThat(world.runUntil(this::isAnyGroupLed, 30_000))
                .as("before they are named as gone")
                .isFalse();
        assertThat(cluster.problemsOf(one)).contains("--gone " + String.join(",", lost));
        giveUp(other, lost.toArray(String[]::new));

        assertRestored(List.of(survivor, one, other));
    }

    @Test
    void underThreeNodesWaitForMore() {
        found(1, FOUNDERS);
        lose("n0");
        cluster.markAndStart(List.of("n1", "n2"), "word");
        giveUp("n1", "n0");

        assertThat(world.runUntil(this::isAnyGroupLed, 30_000)).isFalse();
        assertThat(cluster.problemsOf("n2")).contains("needs three nodes");

        cluster.start("n0");
        assertRestored(FOUNDERS);
    }

    @Test
    void snapshotsOfDifferentMomentsGoOnFromTheNewestDirectory() {
        found(1, FOUNDERS);
        Runnable restore = cluster.backUp(FOUNDERS, true);
        cluster.up(NODES.size());
        world.runFor(30_000);
        TenantEntry later = cluster.ensureTenant("n0", "later", 1);
        world.runFor(5_000);
        restore.run();

        cluster.markAndStart(NODES, "word");

        assertRestored(NODES);
        assertThat(cluster.<List<TenantEntry>>ask("n0", Administration::tenants))
                .contains(later);
    }

    @Test
    void aSeedThatStartsLastMakesTheRestoreWaitForNodesThatOnlyANewerDirectoryLists() {
        found(1, FOUNDERS);
        Runnable restore = cluster.backUp(FOUNDERS, true);
        cluster.up(NODES.size());
        world.runFor(30_000);
        TenantEntry later = cluster.ensureTenant("n0", "later", 1);
        world.runFor(5_000);
        restore.run();
        NODES.forEach(node -> cluster.mark(node, new RestoreMark("word", true, 0)));

        for (String node : NODES.subList(1, NODES.size())) {
            cluster.start(node);
            world.runFor(60_000);
        }
        assertThat(NODES.subList(1, NODES.size()))
                .allSatisfy(node -> assertThat(cluster.problemsOf(node))
                        .contains("restore_waits")
                        .doesNotContain("stalled_shard"));
        cluster.start("n0");

        assertRestored(NODES);
        assertThat(cluster.<List<TenantEntry>>ask("n0", Administration::tenants))
                .contains(later);
    }

    @Test
    void theEraPassesThePositionGivenWhateverTheClocksSay() {
        found(1, FOUNDERS);
        Runnable restore = cluster.backUp(FOUNDERS, false);
        cluster.markAndStart(FOUNDERS, "word");
        assertRestored(FOUNDERS);
        long first = era();
        restore.run();
        FOUNDERS.forEach(node -> world.machine(node).losePower());
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(-HOUR_MILLIS));

        FOUNDERS.forEach(node ->
                cluster.mark(node, new RestoreMark("word", true, node.equals("n2") ? (first << 21) + 5 : 0)));
        FOUNDERS.forEach(cluster::start);

        assertRestored(FOUNDERS);
        assertThat(era()).isGreaterThan(first);
    }

    @ParameterizedTest
    @ValueSource(longs = {24, -20_000 * 24})
    void restoresOfOneBackupLeapToDifferentPlacesWhateverTheClocksSaid(long errorHours) {
        found(1, FOUNDERS);
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(errorHours * HOUR_MILLIS));
        cluster.markAndStart(FOUNDERS, "word");
        assertRestored(FOUNDERS);
        long first = era();
        FOUNDERS.forEach(node -> world.machine(node).jumpWallClock(Math.min(0, -errorHours) * HOUR_MILLIS));
        Runnable restore = cluster.backUp(FOUNDERS, false);
        Set<Long> eras = new HashSet<>();

        for (int i = 0; i < 3; i++) {
            restore.run();
            cluster.markAndStart(FOUNDERS, "word");
            assertRestored(FOUNDERS);
            eras.add(era());
        }

        assertThat(eras).hasSize(3).allMatch(era -> era > first);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void oneFastClockDoesNotMoveTheEra(String fast) {
        found(1, FOUNDERS);
        int before = Counters.secondsSince2025(world.machine(fast).wallMillis());
        world.machine(fast).jumpWallClock(24 * HOUR_MILLIS);

        cluster.markAndStart(FOUNDERS, "word");

        assertRestored(FOUNDERS);
        assertThat(era()).isBetween((long) before, before + 60L);
    }

    @Test
    void snapshotsThatKnewEachOtherUnderAFastClockAreNotHeldUp() {
        found(1, FOUNDERS);
        Runnable restore = cluster.backUp(List.of("n0", "n1"), true);
        List.of("n0", "n1").forEach(node -> world.machine(node).jumpWallClock(24 * HOUR_MILLIS));
        cluster.up(3);
        restore.run();
        List.of("n0", "n1").forEach(node -> world.machine(node).jumpWallClock(-24 * HOUR_MILLIS));

        cluster.markAndStart(FOUNDERS, "word");

        assertRestored(FOUNDERS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itSurvivesKillsAndPowerLossesAtAnyStep(long seed) {
        found(seed, NODES);
        cluster.backUp(NODES, false).run();
        cluster.markAndStart(NODES, "word");

        // Each round begins about when the plan is due.
        do {
            world.runFor(4_500 + world.random().nextInt(1_000));
            for (int i = 0; i < 20; i++) {
                world.runFor(world.random().nextInt(1 << world.random().nextInt(10)));
                crash(NODES.get(world.random().nextInt(NODES.size())));
            }
        } while (NODES.stream()
                .allMatch(node -> cluster.control(node).identity().isSealed()));

        assertRestored(NODES);
    }

    @Test
    void aDiskThatIsLostBeforeItsBaseIsCopiedTakesASecondMark() {
        found(1, NODES);
        List<String> others = NODES.subList(1, NODES.size());
        cluster.markAndStart(NODES, "word");
        assertThat(world.runUntil(
                        () -> others.stream()
                                .noneMatch(
                                        node -> cluster.control(node).identity().isSealed()),
                        10_000))
                .isTrue();
        lose("n0");
        world.runFor(20_000);
        assertThat(cluster.ask("n1", Administration::cluster).problems().toString())
                .contains("mark-restored");

        cluster.markAndStart(others, "word");
        giveUp("n1", "n0");

        assertRestored(others);
    }

    @Test
    @Tag("long")
    void moreNodesThanAreTriedAtOnceGatherOverALossyNetworkWithoutTheFirstForty() {
        List<String> nodes = IntStream.range(0, 200).mapToObj(i -> "n" + i).toList();
        found(1, nodes);
        cluster.backUp(nodes, false).run();
        List<String> gone = nodes.stream().sorted().limit(40).toList();
        List<String> present =
                nodes.stream().filter(node -> !gone.contains(node)).toList();
        present.forEach(node -> cluster.mark(node, new RestoreMark("word", true, 0)));
        world.network().setFilter(_ -> world.random().nextInt(20) > 0);
        present.forEach(node -> cluster.start(node, List.of("n2")));
        world.runFor(10_000);

        assertThat(giveUp("n99").absent()).isEqualTo(gone);
        giveUp("n99", gone.toArray(String[]::new));
        world.runFor(20_000);
        world.network().setFilter(_ -> true);

        assertRestored(present);
    }

    /** Its plan may have reached none, some or all of the others. If they follow it, they wait for it as for any member. */
    @ParameterizedTest
    @MethodSource("seeds")
    void givingUpThePlansMakerNeverSplitsTheOthers(long seed) {
        found(seed, NODES);
        List<String> others = NODES.subList(1, NODES.size());
        cluster.markAndStart(NODES, "word");
        assertThat(world.runUntil(() -> !cluster.control("n0").identity().isSealed(), 10_000))
                .isTrue();
        others.stream()
                .filter(_ -> world.random().nextInt(4) > 0)
                .forEach(node -> world.network().cut("n0", node));
        world.runFor(world.random().nextInt(400));
        world.network().isolate(List.of("n0"));
        String late = others.get(world.random().nextInt(others.size()));
        world.network().isolate(List.of(late));
        world.runFor(4_000);

        others.forEach(
                node -> Futures.detach(cluster.control(node).administration().acceptLoss(List.of("n0"))));
        world.runFor(world.random().nextInt(400));
        world.network().heal();
        world.runFor(10_000);

        assertThat(others)
                .extracting(cluster::idOf)
                .containsOnly(cluster.idOf("n1"))
                .doesNotContain(source);
    }

    private static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 12));
    }
}
