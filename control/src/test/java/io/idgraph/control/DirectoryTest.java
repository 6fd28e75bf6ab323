package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tenants and keys, as seen through different nodes. The control group is on n0 to n2. */
class DirectoryTest {
    private static final KeyHash KEY = KeyHash.of("a key");
    private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");

    private final BareCluster cluster = new BareCluster(1).up(NODES.size());
    private final World world = cluster.world;
    private final TenantEntry shop = cluster.ensureTenant("n0", "shop", 1);

    @Test
    void aNewTenantOrKeyWorksAtOnceEverywhere() {
        for (String node : NODES) {
            TenantEntry made = cluster.ensureTenant("n1", "for-" + node, 1);
            assertThat(tenantAt(node, made.name())).isEqualTo(made);
            KeyEntry key = cluster.ask("n1", admin -> admin.createKey("shop", KeyHash.of(node), KeyScope.READ, ""));
            assertThat(keyAt(node, key.hash())).isEqualTo(key);
        }
        assertThat(cluster.ask("n4", Administration::tenants)).hasSize(6).last().isEqualTo(shop);
        assertThat(cluster.ask("n4", admin -> admin.keys("shop")).size()).isEqualTo(5);
    }

    @Test
    void racingCreationsAgreeAndPartitionsAddShards() {
        List<CompletableFuture<TenantEntry>> races = NODES.stream()
                .map(node -> cluster.control(node)
                        .directory()
                        .ensureTenant("wide", cluster.deadline(node))
                        .thenCompose(
                                tenant -> cluster.control(node).directory().widen(tenant, 8, cluster.deadline(node))))
                .toList();
        TenantEntry first = world.await(races.getFirst(), BareCluster.CALL_MILLIS);

        assertThat(races)
                .allSatisfy(race -> assertThat(
                                world.await(race, BareCluster.CALL_MILLIS).seed())
                        .isEqualTo(first.seed()));
        assertThat(first.wantedShards()).hasSize(8).doesNotHaveDuplicates();
    }

    @Test
    void whatDoesNotExistOrIsTooMuchIsRefused() {
        Directory directory = cluster.control("n3").directory();
        assertThat(cluster.failureOf("n3", _ -> directory.tenant("nobody", cluster.deadline("n3"))))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(cluster.failureOf("n3", _ -> directory.widen(shop, 65, cluster.deadline("n3"))))
                .isEqualTo(Failure.INVALID);
        assertThat(cluster.failureOf("n3", admin -> admin.createKey("nobody", KEY, KeyScope.READ, "")))
                .isEqualTo(Failure.UNKNOWN_TENANT);
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
        assertThat(cluster.failureOf("n3", admin -> admin.decommission("n9"))).isEqualTo(Failure.NOT_FOUND);
    }

    @Test
    void aKeyIsRevokedEverywhereBeforeTheCallReturnsAndOnlyByItsTenant() {
        createKey();
        cluster.ensureTenant("n0", "other", 1);
        assertThat(cluster.failureOf("n3", admin -> admin.revokeKey("other", KEY.id())))
                .isEqualTo(Failure.NOT_FOUND);
        world.network().setConditions(NetworkConditions.FLAKY);
        cluster.ask("n3", admin -> admin.revokeKey("shop", KEY.id()));

        assertThat(NODES)
                .allMatch(node -> cluster.control(node).administration().cachedKey(KEY) == null);
    }

    @Test
    void aKeyRevokedWhileANodeWasStoppedNeverWorksThereAgain() {
        createKey();
        world.machine("n4").kill();
        cluster.ask("n3", admin -> admin.revokeKey("shop", KEY.id()));
        cluster.start("n4");

        assertThat(cluster.control("n4").administration().cachedKey(KEY)).isNull();
        assertThat(cluster.failureOf("n4", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
    }

    @Test
    void knownTenantsAndKeysOutlastTheControlGroupAndARestart() {
        createKey();
        List.of("n0", "n1", "n2", "n3", "n4")
                .forEach(node -> world.machine(node).losePower());
        cluster.start("n4");

        assertThat(tenantAt("n4", "shop")).isEqualTo(shop);
        assertThat(cluster.failureOf("n4", admin -> admin.key(KEY))).isEqualTo(Failure.UNAVAILABLE);
        List.of("n2", "n3").forEach(cluster::start);
        world.runFor(2_000);
        assertThat(keyAt("n4", KEY).scope()).isEqualTo(KeyScope.WRITE);
        assertThat(cluster.control("n4").directory().nodesOf(shop.home())).isNotEmpty();
        assertThat(cluster.failureOf("n4", admin -> admin.key(KeyHash.of("unknown"))))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.ask("n4", Administration::cluster).nodes())
                .hasSize(5)
                .allMatch(node -> node.state() == ClusterView.State.UNKNOWN);
    }

    @Test
    void eachCallEndsByItsOwnDeadlineWhateverItWaitsBehind() {
        List.of("n0", "n1", "n4").forEach(node -> world.machine(node).kill());
        cluster.start("n4");
        Directory directory = cluster.control("n4").directory();
        long early = cluster.deadline("n4") - 6_500;
        assertThat(failsWithin(600, directory.tenant("shop", early)))
                .as("while the node starts")
                .isTrue();
        world.runFor(5_000);

        directory.ensureTenant("patient", cluster.deadline("n4"));
        assertThat(failsWithin(600, directory.ensureTenant("hasty", cluster.deadline("n4") - 6_500)))
                .isTrue();
    }

    private boolean failsWithin(long millis, CompletableFuture<?> call) {
        return world.runUntil(call::isCompletedExceptionally, millis);
    }

    @Test
    void aWipedNodeGetsTheDirectoryFromAPeerWhileTheControlGroupIsDown() {
        createKey();
        List.of("n0", "n2", "n4").forEach(node -> world.machine(node).kill());
        world.machine("n4").drive().wipe();
        cluster.start("n4");

        assertThat(keyAt("n4", KEY).tenant()).isEqualTo("shop");
    }

    @Test
    void aFloodOfBadKeysCostsFewMessages() {
        long before = world.network().messagesSent();
        Administration admin = cluster.control("n4").administration();
        List<CompletableFuture<KeyEntry>> misses = IntStream.range(0, 5_000)
                .mapToObj(i -> admin.key(KeyHash.of("bad " + i)))
                .toList();
        world.runFor(100);

        assertThat(misses).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(world.network().messagesSent() - before).isLessThan(200);
    }

    @Test
    void theWholeClusterRestartsFromCheckpoints() {
        IntStream.range(0, 300).forEach(i -> cluster.ensureTenant("n1", "t" + i, 1));
        createKey();
        List<TenantEntry> tenants = cluster.ask("n0", Administration::tenants);
        NODES.forEach(node -> world.machine(node).losePower());
        cluster.up(NODES.size() + 1);

        assertThat(cluster.ask("n5", Administration::tenants)).isEqualTo(tenants);
        assertThat(keyAt("n5", KEY).tenant()).isEqualTo("shop");
        assertThat(tenants)
                .extracting(TenantEntry::id)
                .doesNotContain(cluster.ensureTenant("n5", "later", 1).id());
    }

    @Test
    void aControlLeaderThatIsBehindRefusesAtOnce() {
        String leader = cluster.ask("n0", Administration::cluster).controlLeader();
        world.machines().forEach(machine -> machine.setTaskMicros(machine.name().equals(leader) ? 1 : 20_000));
        var admin = cluster.control(leader).administration();

        List<CompletableFuture<Failure>> outcomes = IntStream.range(0, 1_100)
                .mapToObj(i -> admin.createKey("nobody", KeyHash.of("key" + i), KeyScope.READ, "")
                        .handle((_, thrown) -> ServiceException.of(thrown).failure()))
                .toList();
        world.await(Futures.all(outcomes), BareCluster.CALL_MILLIS);

        assertThat(outcomes.stream().map(CompletableFuture::join).distinct())
                .containsExactly(Failure.UNKNOWN_TENANT, Failure.OVERLOADED);
        world.machines().forEach(machine -> machine.setTaskMicros(Machine.USUAL_TASK_MICROS));
        createKey();
    }

    private void createKey() {
        cluster.ask("n0", admin -> admin.createKey("shop", KEY, KeyScope.WRITE, ""));
        world.runFor(2_000);
    }

    private KeyEntry keyAt(String node, KeyHash hash) {
        return cluster.ask(node, admin -> admin.key(hash));
    }

    private TenantEntry tenantAt(String node, String name) {
        return cluster.ask(node, _ -> cluster.control(node).directory().tenant(name, cluster.deadline(node)));
    }
}
