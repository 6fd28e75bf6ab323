package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.control.Control;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.control.node.CatalogFile;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Here two releases differ only in their levels. {@code RollingUpgradeTest} has two that differ in a format. */
class ClusterLevelTest {
    private static final Levels OLD = Levels.OF_THIS_RELEASE;
    private static final int BEFORE = OLD.newest();
    private static final int AFTER = BEFORE + 1;
    private static final Levels NEW = new Levels(BEFORE, AFTER);
    private static final Levels LATER = new Levels(AFTER, AFTER + 1);
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");

    private final Map<String, Levels> releases = new HashMap<>();
    private final List<String> acknowledged = new ArrayList<>();
    private TestCluster cluster;
    private TenantEntry tenant;
    private int loops;
    private int sent;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void nodesGoForwardAndBackUntilTheUpgradeIsFinalized(int loopsOfEach) {
        found(1, loopsOfEach);
        String id = cluster.administration("n0").clusterId();
        assertThat(finalizeUpgrade()).isEqualTo(BEFORE);

        for (Levels release : List.of(NEW, OLD, NEW)) {
            roll(release);
            assertThat(await(cluster.administration("n0").cluster()).nodes())
                    .map(ClusterView.Node::levels)
                    .containsOnly(release);
            assertWholeAt(BEFORE);
        }

        assertThat(finalizeUpgrade()).isEqualTo(AFTER);
        assertThat(running().map(loop -> loop.administration().level())).containsOnly(AFTER);
        assertThat(finalizeUpgrade()).isEqualTo(AFTER);
        assertWholeAt(AFTER);
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.startStopped();
        assertWholeAt(AFTER);

        roll(LATER);
        assertThat(finalizeUpgrade()).isEqualTo(AFTER + 1);
        assertWholeAt(AFTER + 1);
        assertThat(cluster.administration("n0").clusterId()).isEqualTo(id);
    }

    @Test
    void theNodesThatCannotFollowAreNamed() {
        found(1, 2);
        restart("n1", NEW);
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("older release: n0, n2.");
        cluster.wish(new Change.LevelRaised(AFTER));

        roll(NEW);
        cluster.world.machine("n2").kill();
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("can follow: n2.");

        restart("n2", OLD);
        assertWholeAt(BEFORE);
    }

    @Test
    void aDeadNodeOfTheOldReleaseHoldsNothingUpOnceItIsDecommissioned() {
        found(1, 1, 4);
        roll(NEW);
        cluster.world.machine("n3").kill();
        assertThatThrownBy(this::finalizeUpgrade).hasMessageContaining("older release: n3.");

        await(cluster.administration("n0").decommission("n3"));
        cluster.world.runFor(120_000);

        assertThat(finalizeUpgrade()).isEqualTo(AFTER);
        assertWholeAt(AFTER);
    }

    @Test
    void aReleaseRefusesADirectoryOfAnotherLevelAndLeavesItAlone() {
        found(1, 1);
        assertRefusesItsDirectory(LATER, "Upgrade one release at a time");
        restart("n2", NEW);
        upgrade();

        assertRefusesItsDirectory(OLD, "A finalized upgrade cannot be undone");
        Machine machine = cluster.world.machine("n2");
        List<String> files = filesOf(machine.drive());
        assertThatThrownBy(() -> await(Control.markRestored(machine.start().disk(), null, 1)))
                .hasMessageContaining("is at level " + AFTER);
        assertThat(filesOf(machine.drive())).isEqualTo(files);

        restart("n2", NEW);
        assertWholeAt(AFTER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peersRefuseTheOldReleaseOnAnEmptyOrEarlierDisk(boolean isEmpty) {
        found(1, 2);
        Machine machine = cluster.world.machine("n2");
        Drive.Image earlier = machine.drive().copy();
        upgrade();
        machine.kill();
        if (isEmpty) {
            machine.drive().wipe();
        } else {
            machine.drive().restore(earlier, false);
        }
        List<String> heard = new ArrayList<>();
        cluster.world.network().watchDeliveries(message -> {
            if (LoopIds.shareNode(message.from(), "n2") != LoopIds.shareNode(message.to(), "n2")) {
                heard.add(message.from());
            }
        });

        releases.put("n2", OLD);
        cluster.start("n2");
        write(1_000);

        assertThat(heard).isEmpty();
        assertThat(cluster.node("n2").isReady()).isFalse();
        restart("n2", NEW);
        assertWholeAt(AFTER);
    }

    @Test
    void anOldReleaseThatWasLetInEarlierHearsNothingOfTheNewLevel() {
        found(1, 1, 4);
        roll(NEW);
        restart("n3", NEW);
        cluster.world.machine("n3").kill();
        // Without its heartbeats the catalog does not learn that it has gone back.
        cluster.world
                .network()
                .setFilter(message -> !message.from().equals("n3") || message.lane() != Network.Lane.CALLS);
        releases.put("n3", OLD);
        List<Integer> levelsOfSenders = new ArrayList<>();
        cluster.world.network().watchDeliveries(message -> {
            if (message.to().equals("n3")) {
                levelsOfSenders.add(cluster.administration(message.from()).level());
            }
        });
        cluster.start("n3");
        write(100);

        cluster.wish(new Change.LevelRaised(AFTER));
        write(500);

        assertThat(levelsOfSenders).containsOnly(BEFORE);
        cluster.world.network().setFilter(_ -> true);
        restart("n3", NEW);
        assertWholeAt(AFTER);
    }

    /** As after a crash between a shard's entry and the saving of the node's level. */
    @Test
    void theOldReleaseStopsAtAShardOfTheNewLevel() {
        found(1, 1, 4);
        cluster.world.runFor(30_000);
        restart("n3", NEW);
        Machine machine = cluster.world.machine("n3");
        Drive.Image earlier = machine.drive().copy();
        upgrade();
        write(200);
        machine.kill();
        machine.drive().undelete("cluster", earlier);
        machine.drive().corrupt("directory", 0);
        List<Throwable> failures = new ArrayList<>();
        cluster.world.onTaskFailure((_, failure) -> failures.add(failure));

        releases.put("n3", OLD);
        cluster.start("n3");
        write(200);

        assertThat(failures).singleElement().asString().contains("the cluster is at level " + AFTER);
        restart("n3", NEW);
        assertWholeAt(AFTER);
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatGoesBackAsTheLevelRisesStopsOrIsKeptOut(int seed) {
        found(seed, 1 + seed % 2);
        roll(NEW);
        cluster.world.onTaskFailure((machine, failure) -> {
            assertThat(LoopIds.nodeOf(machine.name())).isEqualTo("n2");
            assertThat(failure).hasMessageContaining("the cluster is at level " + AFTER);
            cluster.world.machine("n2").kill();
        });
        // A slow network lets the node answer, and be back with the old release before its peers have the new level.
        cluster.world.network().setConditions(new NetworkConditions(100, 20_000, 0, 0, 0, 1));
        CompletableFuture<Integer> finalizing = cluster.administration("n0").finalizeUpgrade();
        if (seed % 4 < 2) {
            cluster.world.runFor(cluster.world.random().nextInt(100));
            cluster.world.machine("n1").pause();
            cluster.world.schedule(cluster.world.random().nextInt(300), cluster.world.machine("n1")::resume);
        }
        write(cluster.world.random().nextInt(20));
        cluster.world.machine("n2").kill();
        releases.put("n2", OLD);
        try {
            cluster.start("n2");
        } catch (RuntimeException refusal) {
            assertThat(refusal).hasMessageContaining("is at level " + AFTER);
            cluster.world.machine("n2").kill();
        }
        write(1_000);

        int level = cluster.administration("n0").level();
        assertThat(await(finalizing.exceptionally(_ -> level))).isEqualTo(level);
        assertThat(cluster.world.machine("n2").isRunning() && cluster.node("n2").isReady())
                .isEqualTo(level == BEFORE);
        cluster.world.network().setConditions(NetworkConditions.HEALTHY);
        restart("n2", NEW);
        assertThat(finalizeUpgrade()).isEqualTo(AFTER);
        assertWholeAt(AFTER);
    }

    @Test
    void aNewClusterBeginsAtTheNewestLevelThatAllFoundersSupport() {
        releases.putAll(Map.of("n0", NEW, "n1", NEW));
        found(1, 1);
        assertWholeAt(BEFORE);

        releases.put("n2", NEW);
        found(1, 1);
        assertWholeAt(AFTER);
    }

    @Test
    void laterNodesAndShardsTakeTheLevel() {
        found(1, 1);
        upgrade();
        int shards = await(cluster.administration("n0").cluster()).shards().size();

        loops = 3;
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(60_000);

        assertThat(await(cluster.administration("n0").cluster()).shards()).hasSizeGreaterThan(shards);
        assertWholeAt(AFTER);
    }

    @Test
    void theOldReleaseRestoresCopiesThatWereMadeBeforeFinalizing() {
        found(1, 1);
        roll(NEW);
        List<Drive.Image> copies = cluster.nodeMachines().stream()
                .map(machine -> machine.drive().copy())
                .toList();
        assertThat(finalizeUpgrade()).isEqualTo(AFTER);

        cluster.nodeMachines().forEach(Machine::kill);
        for (Machine machine : cluster.nodeMachines()) {
            assertThat(CatalogFile.catalogOn(machine.start().disk()).level()).isEqualTo(AFTER);
            machine.kill();
            machine.drive().restore(copies.get(FOUNDERS.indexOf(machine.name())), false);
            await(Control.markRestored(machine.start().disk(), new RestoreMark("word", true, 0), 1));
            machine.kill();
        }
        releases.clear();
        cluster.startStopped();

        assertWholeAt(BEFORE);
    }

    @Test
    void anArchiveSpansAnUpgradeAndALaterFormatInItIsNotTakenForDamage() {
        found(1, 1);
        var restores = new RestoreFixture(cluster);
        restores.archive();
        upgrade();
        write(20);
        assertWholeAt(AFTER);

        TenantEntry copy = restores.restore(RestoreFixture.one("t", "copy", 1));
        assertThat(restores.export(copy)).isEqualTo(restores.export(tenant));

        Archive archive = new Archives(cluster.world.addMachine("later").start(), () -> BackupSetting.NONE)
                .open(RestoreFixture.URL);
        for (String name : restores.store().names()) {
            if (name.contains("/log/")) {
                ByteReader object = await(archive.get(name));
                await(archive.delete(name));
                await(archive.put(name, new ByteWriter().u8(object.u8() + 1).raw(object.raw(object.remaining()))));
            }
        }
        assertThat(restores.failureOf(RestoreFixture.one("t", "other", 1))).contains("but this release reads only");
        assertThat(restores.exists("other")).isFalse();
    }

    private void found(long seed, int loopsOfEach) {
        found(seed, loopsOfEach, FOUNDERS.size());
    }

    private void found(long seed, int loopsOfEach, int nodes) {
        loops = loopsOfEach;
        acknowledged.clear();
        cluster = new TestCluster(
                seed, TestCluster.TINY, _ -> 4L << 30, nodes, _ -> loops, node -> releases.getOrDefault(node, OLD));
        tenant = cluster.put("t", 2);
        write(20);
    }

    private void upgrade() {
        roll(NEW);
        assertThat(finalizeUpgrade()).isEqualTo(AFTER);
    }

    private void roll(Levels release) {
        FOUNDERS.forEach(node -> restart(node, release));
    }

    private void restart(String node, Levels release) {
        cluster.world.machine(node).kill();
        releases.put(node, release);
        cluster.startStopped();
        write(20);
        cluster.world.runFor(3_000);
    }

    private int finalizeUpgrade() {
        return await(cluster.administration("n0").finalizeUpgrade());
    }

    private void write(int events) {
        for (int i = 0; i < events; i++) {
            String login = "login:person" + ++sent;
            Futures.onSuccess(
                    cluster.service("n0").write(tenant, "", EventBatch.of(List.of(link(1, login, "cookie:of" + sent)))),
                    _ -> acknowledged.add(login));
            cluster.world.runFor(10);
        }
    }

    private void assertRefusesItsDirectory(Levels release, String advice) {
        Machine machine = cluster.world.machine("n2");
        machine.kill();
        List<String> files = filesOf(machine.drive());
        releases.put("n2", release);

        assertThatThrownBy(() -> cluster.start("n2")).hasMessageContainingAll("the data directory is at level", advice);

        cluster.world.runFor(1_000);
        machine.kill();
        assertThat(filesOf(machine.drive())).isEqualTo(files);
    }

    private static List<String> filesOf(Drive drive) {
        return drive.fileNames().stream()
                .map(name -> name + " " + HexFormat.of().formatHex(drive.contentOf(name)))
                .toList();
    }

    /** Every loop and replica is at the level, nothing acknowledged is lost, and the replicas are equal. */
    private void assertWholeAt(int level) {
        cluster.world.runFor(15_000);
        assertThat(running().map(loop -> loop.administration().level())).containsOnly(level);
        assertThat(running().flatMap(loop -> loop.shards().all().stream()).map(Shard::level))
                .containsOnly(level);
        assertThat(acknowledged).isNotEmpty();
        assertThat(cluster.resolve("n1", tenant, IdentityService.LATEST, acknowledged.toArray(String[]::new))
                        .profiles())
                .doesNotContainNull();
        long id = cluster.world.millis();
        List<Comparison.State> states;
        do {
            cluster.world.runFor(50);
            states = cluster.call("n0", service -> service.compareReplicas(id)).stream()
                    .map(Comparison::state)
                    .toList();
        } while (states.contains(Comparison.State.RUNNING));
        assertThat(states).containsOnly(Comparison.State.EQUAL);
    }

    private Stream<Node> running() {
        return cluster.nodeMachines().stream()
                .filter(Machine::isRunning)
                .flatMap(machine ->
                        IntStream.range(0, loops).mapToObj(i -> cluster.node(LoopIds.of(machine.name(), i))));
    }

    private <T> T await(CompletableFuture<T> call) {
        return cluster.world.await(call, CALL_MILLIS);
    }
}
