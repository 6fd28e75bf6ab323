package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The founders are backed up, die and are rebuilt elsewhere, and then start on the backup beside the running cluster. */
class RestoreBesideTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final int SIZE = 8;

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,false", "1,true", "2,true", "3,true", "4,true"})
    void theRestoredNodesGoOnFromTheRunningCluster(long seed, boolean asSnapshots) {
        BareCluster cluster = withRestoredFounders(seed, asSnapshots);

        FOUNDERS.forEach(cluster::start);
        cluster.world.runFor(30_000);

        for (String node : List.of("n0", "n3")) {
            assertThat(BareCluster.count(cluster.ask(node, Administration::cluster), ClusterView.State.UP))
                    .as("nodes that %s sees up", node)
                    .isEqualTo(SIZE);
        }
        assertTheRunningClusterGoesOn(cluster);
    }

    @Test
    void aRestoreThatReopenedOutOfReachIsNotFollowedForBeingCalled() {
        assertTheRunningClusterGoesOn(afterARestoreOutOfReach());
    }

    @Test
    @ExpectedToFail(value = "its reopening is the later history", withExceptions = AssertionError.class)
    void norWhenARunningNodeRestarts() {
        BareCluster cluster = afterARestoreOutOfReach();
        cluster.world.machine("n7").kill();
        cluster.start("n7");
        cluster.world.runFor(60_000);

        assertTheRunningClusterGoesOn(cluster);
    }

    @Test
    @ExpectedToFail(value = "the running nodes look like the part that was lost", withExceptions = AssertionError.class)
    void snapshotsThatWentOnOutOfReachTurnAwayNoRunningNode() {
        BareCluster cluster = restoredOutOfReach(true);
        byte[] running = new ByteWriter()
                .add(cluster.control("n3").screen()::describeSelf)
                .toBytes();

        assertThat(cluster.control("n0").screen().objectionTo("n3", new ByteReader(running)))
                .isNull();
    }

    private static void assertTheRunningClusterGoesOn(BareCluster cluster) {
        assertThat(cluster.control("n3").directory().generationOf(ShardEntry.CONTROL_GROUP))
                .isZero();
        assertTheLaterTenantIsKept(cluster);
    }

    private static BareCluster afterARestoreOutOfReach() {
        BareCluster cluster = restoredOutOfReach(false);
        cluster.world.network().heal();
        cluster.world.runFor(30_000);
        return cluster;
    }

    private static BareCluster restoredOutOfReach(boolean asSnapshots) {
        BareCluster cluster = withRestoredFounders(1, asSnapshots);
        cluster.world.network().isolate(FOUNDERS);
        FOUNDERS.forEach(cluster::start);
        cluster.world.runFor(30_000);
        return cluster;
    }

    private static BareCluster withRestoredFounders(long seed, boolean asSnapshots) {
        BareCluster cluster = new BareCluster(seed).up(3);
        Runnable restore = cluster.backUp(FOUNDERS, asSnapshots);
        cluster.up(SIZE);
        for (String founder : FOUNDERS) {
            cluster.world.machine(founder).kill();
            cluster.awaitView("n3", 900_000, _ -> !isListedByAGroup(cluster, founder));
        }
        cluster.ensureTenant("n3", "later", 1);
        cluster.world.runFor(30_000);
        restore.run();
        return cluster;
    }

    private static void assertTheLaterTenantIsKept(BareCluster cluster) {
        Directory directory = cluster.control("n3").directory();
        TenantEntry later = cluster.ask(
                "n3", _ -> directory.tenant("later", cluster.deadline("n3")).exceptionally(_ -> null));
        assertThat(later).as("the tenant made since the backup").isNotNull();
    }

    private static boolean isListedByAGroup(BareCluster cluster, String node) {
        return BareCluster.replicasOn(cluster.ask("n3", Administration::cluster), node) > 0
                || cluster.control("n3")
                        .directory()
                        .nodesOf(ShardEntry.CONTROL_GROUP)
                        .contains(node);
    }
}
