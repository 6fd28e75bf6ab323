package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.identity.RestoreMark;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The founders are backed up, die and are rebuilt elsewhere, and then start on the backup beside the running cluster. */
class RestoreBesideTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final int SIZE = 8;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void copiesWaitWhileTheyAreOutOfReachAndThenCatchUp(long seed) {
        BareCluster cluster = withRestoredFounders(seed, false);
        startOutOfReach(cluster);
        assertThat(FOUNDERS)
                .allSatisfy(node -> assertThat(cluster.groupsOn(node)).isEmpty());

        meetAndRestartOne(cluster);

        assertThat(BareCluster.count(cluster.ask("n0", Administration::cluster), ClusterView.State.UP))
                .isEqualTo(SIZE);
        assertTheRunningClusterGoesOn(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatWentOnOutOfReachNeverMeetTheRunningCluster(boolean areMarked) {
        BareCluster cluster = withRestoredFounders(1, true);
        if (areMarked) {
            FOUNDERS.forEach(node -> cluster.mark(node, new RestoreMark("word", true, 0)));
        }
        startOutOfReach(cluster);
        cluster.ensureTenant("n0", "beside", 1);

        meetAndRestartOne(cluster);

        assertTheRunningClusterGoesOn(cluster);
        assertThat(BareCluster.count(cluster.ask("n7", Administration::cluster), ClusterView.State.UP))
                .isEqualTo(SIZE - 3);
        assertThat(cluster.<List<TenantEntry>>ask("n0", Administration::tenants))
                .extracting(TenantEntry::name)
                .containsExactly("beside");
    }

    @Test
    @ExpectedToFail(
            value = "after a doubt, either side may be the one that went back",
            withExceptions = AssertionError.class)
    void theRunningClusterGoesOnThoughItOnceLostPower() {
        BareCluster cluster = withRestoredFounders(1, true);
        List<String> running = List.of("n3", "n4", "n5", "n6", "n7");
        running.forEach(node -> cluster.world.machine(node).losePower());
        running.forEach(cluster::start);
        cluster.world.runFor(10_000);
        cluster.ask("n3", admin -> admin.vouch(running));
        cluster.world.runFor(30_000);
        startOutOfReach(cluster);
        cluster.ensureTenant("n0", "beside", 1);

        meetAndRestartOne(cluster);

        assertThat(running)
                .allSatisfy(node -> assertThat(cluster.problemsOf(node)).doesNotContain("no tenant serves"));
    }

    private static void startOutOfReach(BareCluster cluster) {
        cluster.world.network().isolate(FOUNDERS);
        FOUNDERS.forEach(cluster::start);
        cluster.world.runFor(30_000);
    }

    private static void meetAndRestartOne(BareCluster cluster) {
        cluster.world.network().heal();
        cluster.world.runFor(30_000);
        cluster.world.machine("n7").kill();
        cluster.start("n7");
        cluster.world.runFor(60_000);
    }

    private static void assertTheRunningClusterGoesOn(BareCluster cluster) {
        assertThat(cluster.control("n3").directory().generationOf(ShardEntry.CONTROL_GROUP))
                .isZero();
        assertTheLaterTenantIsKept(cluster);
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
