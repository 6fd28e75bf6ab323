package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is removed by a time that most of the cluster's clocks do not show. */
class WrongClocksTest {
    private static final long FAR_MILLIS = Duration.ofDays(200).toMillis();

    @ParameterizedTest
    @CsvSource({"5, 2", "4, 2", "7, 3"})
    void fastClocksThatStartFirstExpireNothing(int nodes, int fast) {
        var cluster = new TestCluster(NodeSettings.defaults(), _ -> 1L << 30, nodes, _ -> 1);
        long now = cluster.world.machine("n0").wallMillis();
        cluster.world.runFor(30_000);
        List<TenantEntry> tenants = new ArrayList<>();
        for (int i = 0; i < 2 * nodes; i++) {
            TenantEntry tenant = cluster.put("shop" + i, 1);
            cluster.call(
                    "n0",
                    service -> service.putTenant(tenant.name(), PolicyChange.NONE.withExpiry(Map.of("cookie", 30))));
            cluster.write("n0", tenant, link(now, "login:ada", "cookie:today"));
            tenants.add(tenant);
        }

        cluster.nodeMachines().forEach(Machine::kill);
        for (int node = 0; node < fast; node++) {
            cluster.world.machine("n" + node).jumpWallClock(FAR_MILLIS);
            cluster.start("n" + node);
        }
        cluster.world.runFor(40_000);
        assertThat(cluster.node("n0").replicas().groups()).anyMatch(group -> group.leader() != null);
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(30_000);

        assertThat(tenants)
                .extracting(tenant -> cluster.call("n0", service -> service.describe(tenant))
                        .counts()
                        .identifiers())
                .containsOnly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1"})
    void aSlowClockThatNobodyOutvotesCostsNoSnapshot(String slow) {
        var fixture = new BackupFixture();
        TestCluster cluster = fixture.cluster;
        TenantEntry shop = cluster.put("shop", 1);
        long id = fixture.set(Duration.ofDays(7));
        fixture.eventually(() -> !fixture.snapshots(id, shop).isEmpty());
        List<SavedSnapshot> first = fixture.snapshots(id, shop);
        long earliest = first.getFirst().id().begunMillis() - 60_000;
        fixture.write(shop, 3);

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.world.machine(slow).jumpWallClock(-FAR_MILLIS);
        cluster.start("n0");
        cluster.start("n1");
        cluster.world.runFor(40_000);
        cluster.start("n2");
        cluster.world.runFor(90_000);

        assertThat(fixture.snapshots(id, shop)).containsAll(first);
        assertThat(fixture.await(LogObjectName.list(fixture.archive, id, shop.home())))
                .as("the log, which is pruned by its dates")
                .isNotEmpty()
                .allMatch(object -> object.millis() > earliest);
    }

    /** Five of eleven can lead the control group and a shard, and nothing tells them that their time is wrong. */
    @ParameterizedTest
    @CsvSource({"0, 26", "12, 162"})
    void slowClocksThatHearOnlyEachOtherCostNoPositionOfTheWindow(int hoursSinceSnapshot, int hoursAfter) {
        var cluster = new TestCluster(NodeSettings.defaults(), 1L << 30, 11);
        var source = new RestoreFixture(cluster);
        cluster.world.runFor(30_000);
        TenantEntry shop = source.tenant("shop", 1);
        List<String> slow = cluster.nodeMachines().stream()
                .map(Machine::name)
                .filter(node -> cluster.node(node).replicas().group(ShardEntry.CONTROL_GROUP) != null)
                .toList();
        source.archive();
        cluster.write("n0", shop, link(1, "login:ada")).position(0);
        cluster.wish(new Change.ReplicasWanted(shop.home(), slow.subList(0, 3)));
        cluster.world.runFor(20_000);
        passHours(cluster, 3);
        source.snapshotAll();
        passHours(cluster, 6 * 24);
        passHours(cluster, hoursSinceSnapshot);

        cluster.nodeMachines().forEach(Machine::kill);
        slow.forEach(node -> cluster.world.machine(node).jumpWallClock(-FAR_MILLIS));
        slow.forEach(cluster::start);
        cluster.world.runFor(30_000);
        long inWindow = cluster.write(slow.getFirst(), shop, link(2, "login:bob"), link(3, "login:cy"))
                .position(0);
        cluster.world.runFor(30_000);
        source.snapshotAll();
        cluster.startStoppedWithoutWaiting();
        slow.forEach(node -> cluster.world.machine(node).jumpWallClock(FAR_MILLIS));
        passHours(cluster, 0);

        passHours(cluster, hoursAfter);

        RestoreFixture target = source.elsewhere();
        assertThat(target.export(target.restore(RestoreFixture.one("shop", null, 0))))
                .hasSize(3);
        assertThat(target.export(target.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", inWindow, "then", 0))))
                .hasSize(2);
    }

    private static void passHours(TestCluster cluster, int hours) {
        cluster.nodeMachines()
                .forEach(
                        machine -> machine.jumpWallClock(Duration.ofHours(hours).toMillis()));
        cluster.world.runFor(90_000);
    }

    @Test
    void snapshotsGoOnWhileHalfOfTheMembersAreGone() {
        var fixture = new RestoreFixture(new TestCluster(NodeSettings.defaults(), 1L << 30, 6));
        TenantEntry shop = fixture.tenant("shop", 1);
        fixture.archive();
        for (String node : List.of("n3", "n4", "n5")) {
            fixture.cluster.world.machine(node).kill();
            fixture.cluster.world.runFor(100_000);
        }
        for (String node : List.of("n0", "n1", "n2")) {
            fixture.cluster.world.machine(node).kill();
            fixture.cluster.start(node);
        }
        fixture.cluster.world.runFor(20_000);
        fixture.cluster.write("n0", shop, link(1, "login:ada"));

        fixture.snapshotAll();
    }
}
