package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.World;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A tenant is recovered onto newer nodes, a backup from before is restored, and the newer nodes start late. */
class LateSuccessorTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> NEWCOMERS = List.of("n3", "n4", "n5");
    private static final long LEAPT = 1L << 40;

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;
    private TenantEntry restored;
    private TenantEntry successor;
    private int newShard;
    private Runnable restore;

    @BeforeEach
    void recover() {
        restored = cluster.ensureTenant("n0", "shop", 1);
        world.runFor(5_000);
        restore = cluster.backUp(FOUNDERS, false);
        cluster.up(6);
        world.runFor(60_000);
        newShard = cluster.ask("n0", Administration::cluster).shards().stream()
                .filter(shard -> Collections.disjoint(shard.replicas(), FOUNDERS))
                .mapToInt(ClusterView.Shard::id)
                .max()
                .orElseThrow();
        Directory directory = cluster.control("n0").directory();
        successor = cluster.ask("n0", _ -> directory.ensureStandIn(restored, true, cluster.deadline("n0")));
        cluster.ask("n0", _ -> directory.replace(restored, successor, List.of(newShard), cluster.deadline("n0")));
        world.runFor(5_000);
    }

    @Test
    void aRestoredTenantThatWasWrittenToStays() {
        restoreWithoutNewcomers();
        reportRestoredAt(LEAPT);
        world.runFor(12_000);

        startLate(List.of(newShard));

        assertThat(shopId()).isEqualTo(restored.id());
        assertThat(cluster.control("n3").directory().isReplaced(successor.id(), successor.seed()))
                .isTrue();
    }

    @Test
    @ExpectedToFail(value = "the control leader goes by the last report", withExceptions = AssertionError.class)
    void soDoesOneWhoseFirstWriteHasNotBeenReported() {
        restoreWithoutNewcomers();
        reportSuccessor(List.of(newShard));
        NEWCOMERS.forEach(cluster::start);
        Administration gateway = cluster.control("n0").administration();
        world.runUntil(() -> cluster.groupsOn("n3").stream().anyMatch(group -> group.leader() != null), 30_000);
        if (gateway.cachedTenant("shop").id() != restored.id()) {
            throw new IllegalStateException("the write must come while the name leads to the restored tenant");
        }

        reportRestoredAt(LEAPT);
        world.runFor(30_000);

        assertThat(gateway.cachedTenant("shop").id()).isEqualTo(restored.id());
    }

    @Test
    void soDoesOneWhoseSuccessorLostSlicesToTheRestore() {
        restoreWithoutNewcomers();
        startLate(List.of(newShard, restored.home()));

        assertThat(shopId()).isEqualTo(restored.id());
    }

    @Test
    void otherwiseTheSuccessorGoesOn() {
        restoreWithoutNewcomers();
        startLate(List.of(newShard));

        assertThat(shopId()).isEqualTo(successor.id());
    }

    @Test
    @ExpectedToFail(value = "the restored directory is published first", withExceptions = AssertionError.class)
    void theNameNeverLeadsBackWhileTheSuccessorRuns() {
        reportSuccessor(List.of(newShard));
        restoreFounders();

        for (int step = 0; step < 3_000; step++) {
            world.runFor(10);
            assertThat(cluster.control("n3")
                            .administration()
                            .cachedTenant("shop")
                            .id())
                    .isEqualTo(successor.id());
        }
    }

    private void restoreWithoutNewcomers() {
        NEWCOMERS.forEach(node -> world.machine(node).kill());
        restoreFounders();
        world.runFor(20_000);
    }

    private void restoreFounders() {
        restore.run();
        reportRestoredAt(100);
        FOUNDERS.forEach(cluster::start);
    }

    private void reportRestoredAt(long position) {
        cluster.loads.removeIf(load -> load.shard() == restored.home());
        report(restored, restored.home(), position, List.of(restored.home()));
    }

    private void reportSuccessor(List<Integer> slices) {
        report(successor, newShard, 500, slices);
    }

    private void report(TenantEntry tenant, int home, long position, List<Integer> slices) {
        cluster.loads.add(
                new ShardLoad(home, 0, List.of(new ShardLoad.TenantLoad(tenant.id(), 0, 0, position, slices))));
    }

    private void startLate(List<Integer> slices) {
        reportSuccessor(slices);
        NEWCOMERS.forEach(cluster::start);
        world.runFor(30_000);
    }

    private int shopId() {
        return cluster.ensureTenant("n0", "shop", 1).id();
    }
}
