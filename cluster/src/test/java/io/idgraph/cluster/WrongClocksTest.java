package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.control.api.TenantEntry;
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
