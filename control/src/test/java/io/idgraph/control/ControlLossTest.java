package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.World;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The control group, on n0 to n2, goes back while other nodes keep their disks. */
@Tag("long")
class ControlLossTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4", "n5");
    private static final int LOST_SHARD = 99;
    private static final KeyHash KEY = KeyHash.of("a key");

    private final BareCluster cluster = new BareCluster(1).up(NODES.size());
    private final World world = cluster.world;

    @BeforeEach
    void settle() {
        cluster.ensureTenant("n0", "shop", 1);
        cluster.ask("n0", admin -> admin.createKey("shop", KEY, KeyScope.READ, ""));
        world.runFor(30_000);
        assertThat(view().controlReplicas()).isEqualTo(FOUNDERS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevocationThatOtherNodesKnowOfSurvives(boolean unnoticed) {
        Runnable restore = backUp(unnoticed);
        cluster.ask("n0", admin -> admin.revokeKey("shop", KEY.id()));
        restoreAndReopen(restore);

        assertKeyIsRefused();
    }

    @Test
    @ExpectedToFail("no disk is left that knows of the revocation")
    void aRevocationSurvivesARestoreOfEveryNode() {
        Runnable restore = cluster.backUp(NODES, false);
        cluster.up(NODES.size()).ask("n0", admin -> admin.revokeKey("shop", KEY.id()));
        restore.run();
        cluster.up(NODES.size());

        assertKeyIsRefused();
    }

    @Test
    void aRevocationSurvivesARestoreFromBeforeItsKey() {
        KeyHash later = KeyHash.of("a later key");
        Runnable withoutKey = backUp(false);
        cluster.ask("n0", admin -> admin.createKey("shop", later, KeyScope.READ, ""));
        Runnable withKey = backUp(false);
        cluster.ask("n0", admin -> admin.revokeKey("shop", later.id()));

        restoreAndReopen(withoutKey);
        restoreAndReopen(withKey);

        assertThat(cluster.failureOf("n0", admin -> admin.key(later))).isEqualTo(Failure.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void aRestoreOnAFastClockDoesNotOutrankALaterOne(String fast) {
        Runnable restore = backUp(false);
        world.machine(fast).jumpWallClock(86_400_000);
        restoreAndReopen(restore);
        long first = cluster.control("n0").directory().generationOf(0);
        world.machine(fast).jumpWallClock(-86_400_000);
        NODES.subList(3, 6).forEach(node -> world.machine(node).kill());

        restoreAndReopen(restore);

        assertThat(cluster.control("n0").directory().generationOf(0)).isGreaterThan(first);
    }

    @Test
    void aRevocationIsKeptThroughARestartUntilTheControlGroupHasIt() {
        Runnable restore = backUp(false);
        cluster.ask("n0", admin -> admin.revokeKey("shop", KEY.id()));
        NODES.subList(3, 6).forEach(node -> world.machine(node).kill());
        restoreUntilLed(restore);
        cluster.start("n3");
        assertThat(world.runUntil(() -> cluster.control("n3").directory().lossSeconds() > 0, 5_000))
                .isTrue();
        world.network().isolate(List.of("n3"));
        world.runFor(2_000);
        world.machine("n3").kill();
        cluster.start("n3");

        assertThat(world.runUntil(() -> cluster.control("n3").administration().cachedKey(KEY) != null, 5_000))
                .isFalse();
        world.network().heal();
        world.runFor(3_000);
        assertThat(cluster.failureOf("n0", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevocationAfterTwoRestoresOfOneBackupReachesEveryNode(boolean unnoticed) {
        Runnable restore = backUp(unnoticed);
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 10; i++) {
                KeyHash hash = KeyHash.of(round + " " + i);
                cluster.ask("n0", admin -> admin.createKey("shop", hash, KeyScope.READ, ""));
            }
            world.runFor(2_000);
            restoreAndReopen(restore);
        }

        assertThat(cluster.<List<String>>ask("n0", admin -> admin.revokeKey("shop", KEY.id())))
                .isEmpty();
        assertKeyIsRefused();
    }

    @Test
    void aLostTenantComesBackOnlyIfItsHomeHasIt() {
        Runnable restore = backUp(false);
        TenantEntry kept = cluster.ensureTenant("n0", "kept", 1);
        TenantEntry gone = cluster.ensureTenant("n0", "gone", 1);
        int home = view().shards().stream()
                .filter(shard -> Collections.disjoint(shard.replicas(), FOUNDERS))
                .findFirst()
                .orElseThrow()
                .id();
        cluster.loads.add(new ShardLoad(
                home, 0, List.of(new ShardLoad.TenantLoad(kept.id(), 0, 0, 0, List.of(home, LOST_SHARD)))));
        world.runFor(2_000);
        restoreAndReopen(restore);

        assertThat(cluster.ensureTenant("n0", "kept", 1))
                .extracting(TenantEntry::id, TenantEntry::seed, TenantEntry::home)
                .containsExactly(kept.id(), kept.seed(), home);
        cluster.ask("n0", admin -> admin.acceptLoss(List.of()));
        world.runFor(10_000);
        assertThat(cluster.ensureTenant("n0", "gone", 1).id()).isNotIn(gone.id(), kept.id());
    }

    @Test
    void theNameOfALostTenantWaitsForItsHomeToHaveALeader() {
        Runnable restore = backUp(false);
        List<Integer> apart = view().shards().stream()
                .filter(shard -> Collections.disjoint(shard.replicas(), FOUNDERS))
                .map(ClusterView.Shard::id)
                .toList();
        TenantEntry lost = IntStream.range(0, 20)
                .mapToObj(i -> cluster.ensureTenant("n0", "t" + i, 1))
                .filter(tenant -> apart.contains(tenant.home()))
                .findFirst()
                .orElseThrow();
        cluster.loads.add(new ShardLoad(
                lost.home(), 0, List.of(new ShardLoad.TenantLoad(lost.id(), 0, 0, 0, List.of(lost.home())))));
        world.runFor(2_000);
        List<String> away = List.of("n4", "n5");
        away.forEach(node -> world.machine(node).kill());
        world.runFor(5_000);
        restoreAndReopen(restore);

        assertThat(cluster.failureOf(
                        "n0",
                        _ -> cluster.control("n0").directory().ensureTenant(lost.name(), 1, cluster.deadline("n0"))))
                .isEqualTo(Failure.UNAVAILABLE);
        cluster.ensureTenant("n0", "another", 1);
        away.forEach(cluster::start);
        world.runFor(10_000);
        assertThat(cluster.ensureTenant("n0", lost.name(), 1).id()).isEqualTo(lost.id());
    }

    @Test
    void soDoesTheNameOfOneWhoseHomeIsLostFromTheDirectoryToo() {
        assertNameWaits(List.of("n4", "n5"));
    }

    @Test
    @ExpectedToFail(value = "no running node knows of the name", withExceptions = AssertionError.class)
    void soDoesTheNameOfOneThatNoRunningNodeKnows() {
        assertNameWaits(List.of("n3", "n4", "n5"));
    }

    private void assertNameWaits(List<String> away) {
        Runnable restore = backUp(false);
        cluster.ensureTenant("n0", "wide", 10);
        world.runFor(30_000);
        List<Integer> apart = view().shards().stream()
                .filter(shard -> shard.id() > NODES.size() && Collections.disjoint(shard.replicas(), FOUNDERS))
                .map(ClusterView.Shard::id)
                .toList();
        TenantEntry lost = IntStream.range(0, 40)
                .mapToObj(i -> cluster.ensureTenant("n0", "t" + i, 1))
                .filter(tenant -> apart.contains(tenant.home()))
                .findFirst()
                .orElseThrow();
        cluster.loads.add(new ShardLoad(
                lost.home(), 0, List.of(new ShardLoad.TenantLoad(lost.id(), 0, 0, 0, List.of(lost.home())))));
        world.runFor(2_000);
        away.forEach(node -> world.machine(node).kill());
        world.runFor(5_000);
        restoreAndReopen(restore);

        cluster.failureOf(
                "n0", _ -> cluster.control("n0").directory().ensureTenant(lost.name(), 1, cluster.deadline("n0")));
        away.forEach(cluster::start);
        world.runFor(10_000);

        assertThat(cluster.ensureTenant("n0", lost.name(), 1).id()).isEqualTo(lost.id());
    }

    @Test
    void aLostMoveOfAHomeIsRecalledBeforeAnyShardSaysSo() {
        Runnable restore = backUp(false);
        int successor = shop().home() % NODES.size() + 1;
        cluster.loads.add(new ShardLoad(shop().home(), 0, List.of()));
        reportHome(successor, 1, 400);
        cluster.loads.clear();
        restoreAndReopen(restore);

        assertThat(shop().home()).isEqualTo(successor);
    }

    @Test
    void ofTwoHomesTheOneWithTheLaterPositionIsListed() {
        int first = shop().home();
        int successor = first % NODES.size() + 1;
        cluster.loads.add(new ShardLoad(first, 0, List.of()));
        reportHome(successor, 1, 400);
        cluster.loads.removeFirst();
        reportHome(first, 0, 1L << 40);

        assertThat(world.runUntil(() -> shop().home() != first, 20_000)).isFalse();
    }

    private void reportHome(int shard, int moves, long position) {
        var home = new ShardLoad.TenantLoad(shop().id(), 0, moves, position, List.of(shard));
        cluster.loads.add(new ShardLoad(shard, 0, List.of(home)));
        world.runFor(12_000);
        assertThat(shop().home()).isEqualTo(shard);
    }

    private TenantEntry shop() {
        return cluster.control("n0").administration().cachedTenant("shop");
    }

    @Test
    void aLostShardThatHasALeaderIsListedAgain() {
        Runnable restore = backUp(false);
        cluster.ensureTenant("n0", "wide", 10);
        world.runFor(30_000);
        List<Integer> apart = view().shards().stream()
                .filter(shard -> Collections.disjoint(shard.replicas(), FOUNDERS))
                .map(ClusterView.Shard::id)
                .toList();
        assertThat(apart).anyMatch(id -> id > NODES.size());
        restoreAndReopen(restore);

        assertThat(view().shards()).extracting(ClusterView.Shard::id).containsAll(apart);
    }

    private Runnable backUp(boolean asSnapshots) {
        Runnable restore = cluster.backUp(FOUNDERS, asSnapshots);
        cluster.up(NODES.size());
        return restore;
    }

    private void restoreAndReopen(Runnable restore) {
        restoreUntilLed(restore);
        world.runFor(5_000);
    }

    /** Nodes that are down are named as gone, for the control group alone. */
    private void restoreUntilLed(Runnable restore) {
        long deadline = world.millis() + 30_000;
        restore.run();
        FOUNDERS.forEach(cluster::start);
        List<String> down =
                NODES.stream().filter(node -> !world.machine(node).isRunning()).toList();
        if (!down.isEmpty()) {
            world.runFor(10_000);
            FOUNDERS.forEach(node -> cluster.replicas(node).acceptLoss(List.of(ShardEntry.CONTROL_GROUP), down));
        }
        cluster.awaitView("n0", deadline - world.millis(), view -> view.controlLeader() != null);
    }

    private void assertKeyIsRefused() {
        assertThat(NODES)
                .allSatisfy(node -> assertThat(cluster.failureOf(node, admin -> admin.key(KEY)))
                        .isEqualTo(Failure.NOT_FOUND));
    }

    private ClusterView view() {
        return cluster.ask("n0", Administration::cluster);
    }
}
