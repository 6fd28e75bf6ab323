package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.replication.Group;
import io.idgraph.simulated.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose CPU is stolen, and which answers every probe all the same. */
class SickLeaderTest {
    private static final int STOLEN_TASK_MICROS = 500;

    private TestCluster cluster;
    private TenantEntry tenant;
    private String sick;
    private String other;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itHandsOverWithinSecondsAndClientsAreSentElsewhereUntilItIsWell(long seed) {
        start(seed, Levels.THIRD);
        cluster.world.runFor(3_000);
        assertThat(cluster.node(sick).replicas().groups()).noneMatch(Group::isLeader);
        assertThat(cluster.node(sick).health().isStarved()).isTrue();
        cluster.write(other, tenant, link(1, "cookie:a"));

        cluster.world.runFor(7_000);
        assertThat(healthOf(sick)).isEqualTo(ClusterView.State.RECOVERING);
        assertThat(healthOf(other)).isEqualTo(ClusterView.State.UP);

        cluster.world.machine(sick).setTaskMicros(Machine.USUAL_TASK_MICROS);
        cluster.world.runFor(25_000);
        assertThat(healthOf(sick)).isEqualTo(ClusterView.State.UP);
        assertThat(cluster.node(sick).health().isStarved()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void untilTheFinalizeThatIsLeftToThePlanner(long seed) {
        start(seed, Levels.SECOND);
        cluster.world.runFor(5_000);

        assertThat(cluster.leaderOfHome(tenant)).isEqualTo(sick);
    }

    private void start(long seed, int level) {
        cluster = new TestCluster(
                seed, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> new Levels(Levels.SECOND, level));
        tenant = cluster.put("shop", 1);
        cluster.world.runFor(5_000);
        sick = cluster.lastingLeaderOfHome(tenant);
        other = sick.equals("n0") ? "n1" : "n0";
        cluster.world.machine(sick).stealCpu(STOLEN_TASK_MICROS);
    }

    private ClusterView.State healthOf(String node) {
        return cluster.administration(other).cachedCluster().nodes().stream()
                .filter(each -> each.id().equals(node))
                .findAny()
                .orElseThrow()
                .health();
    }
}
