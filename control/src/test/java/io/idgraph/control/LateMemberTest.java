package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Group;
import io.idgraph.replication.Stall;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The founders of a cluster of six come back without proof, and the other three are late. */
class LateMemberTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> LATE = List.of("n3", "n4", "n5");

    private final BareCluster cluster = new BareCluster(1).up(3).up(6);
    private final World world = cluster.world;

    @Test
    void groupsThatHaveMovedToThemSinceTheSnapshotsNeverRunTwice() {
        world.runFor(1000);
        Runnable restore = cluster.backUp(FOUNDERS, true);
        cluster.up(6);
        FOUNDERS.forEach(node -> cluster.ask("n3", admin -> admin.decommission(node)));
        cluster.awaitView(
                "n3", 300_000, view -> FOUNDERS.stream().allMatch(node -> BareCluster.replicasOn(view, node) == 0));
        world.runFor(5000);
        world.machines().forEach(Machine::kill);
        restore.run();

        FOUNDERS.forEach(cluster::start);
        assertThat(world.runUntil(() -> !ledBy(FOUNDERS).isEmpty(), 60_000)).isFalse();
        LATE.forEach(cluster::start);
        assertThat(world.runUntil(() -> !ledBy(FOUNDERS).isEmpty(), 30_000)).isFalse();

        ClusterView view = cluster.ask("n3", Administration::cluster);
        assertThat(ledBy(LATE))
                .doesNotHaveDuplicates()
                .hasSizeGreaterThanOrEqualTo(view.shards().size());
    }

    @Test
    void afterAPowerLossTheWaitIsExplainedAndEndsWhenTheyStart() {
        startFoundersAfterPowerLoss();
        assertThat(cluster.replicas("n0").stalls())
                .contains(new Stall(
                        ShardEntry.CONTROL_GROUP, Stall.Cause.UNPROVEN_DISKS, "n0", LATE, List.of(), FOUNDERS));

        cluster.up(6);

        assertThat(cluster.ask("n0", Administration::stalls).stalls()).isEmpty();
    }

    @Test
    void orOnAnOperatorsWord() {
        startFoundersAfterPowerLoss();

        cluster.ask("n0", admin -> admin.vouch(FOUNDERS));
        world.runFor(3000);

        assertThat(ledBy(FOUNDERS)).contains(ShardEntry.CONTROL_GROUP);
    }

    @Test
    @ExpectedToFail(value = "the missing node may know of a newer history", withExceptions = AssertionError.class)
    void fiveOfTheSixServeAfterAPowerLoss() {
        world.runFor(1000);
        world.machines().forEach(Machine::losePower);
        List<String> started = List.of("n0", "n1", "n2", "n3", "n4");

        started.forEach(cluster::start);

        assertThat(world.runUntil(() -> !ledBy(started).isEmpty(), 60_000))
                .as("any group is led")
                .isTrue();
    }

    private void startFoundersAfterPowerLoss() {
        world.runFor(1000);
        world.machines().forEach(Machine::losePower);
        FOUNDERS.forEach(cluster::start);
        world.runFor(20_000);
    }

    private List<Integer> ledBy(List<String> nodes) {
        return nodes.stream()
                .flatMap(node -> cluster.groupsOn(node).stream())
                .filter(Group::isLeader)
                .map(Group::id)
                .toList();
    }
}
