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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The founders of a cluster of six come back without proof, and the other three are late. */
class LateMemberTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> LATE = List.of("n3", "n4", "n5");

    private final BareCluster cluster = new BareCluster(1).up(3).up(6);
    private final World world = cluster.world;

    @Test
    void markedSnapshotsWaitForThemAndGroupsThatHaveMovedNeverRunTwice() {
        moveEverythingAndRestoreTheFounders();
        cluster.markAndStart(FOUNDERS, "word");
        assertThat(world.runUntil(() -> !ledBy(FOUNDERS).isEmpty(), 60_000)).isFalse();

        cluster.markAndStart(LATE, "word");

        assertThat(world.runUntil(() -> !ledBy(FOUNDERS).isEmpty(), 30_000)).isFalse();
        assertThat(ledBy(LATE))
                .doesNotHaveDuplicates()
                .hasSizeGreaterThanOrEqualTo(cluster.awaitServing(LATE).shards().size());
    }

    @Test
    void unmarkedOnesLeadNoGroupThatHasMoved() {
        moveEverythingAndRestoreTheFounders();

        FOUNDERS.forEach(cluster::start);

        assertThat(world.runUntil(() -> !ledBy(FOUNDERS).isEmpty(), 60_000)).isFalse();
    }

    @Test
    void unmarkedOnesThatAreVouchedForNeverMeetThem() {
        moveEverythingAndRestoreTheFounders();
        FOUNDERS.forEach(cluster::start);
        world.runFor(20_000);
        cluster.ask("n0", admin -> admin.vouch(FOUNDERS));
        world.runFor(40_000);
        assertThat(ledBy(FOUNDERS)).contains(ShardEntry.CONTROL_GROUP);

        LATE.forEach(cluster::start);
        world.runFor(30_000);

        assertThat(ledBy(LATE))
                .hasSizeGreaterThanOrEqualTo(cluster.awaitServing(LATE).shards().size());
        assertThat(Stream.of(cluster.objection("n0", "n3"), cluster.objection("n3", "n0")))
                .anyMatch(objection -> objection != null && objection.kind().equals("forked_history"));
    }

    @Test
    void afterAPowerLossOnlyTheShardsOfAMissingNodeWait() {
        assertWholeShardsServeAfterAPowerLoss(List.of("n0", "n1", "n2", "n3", "n4"));
    }

    @Test
    @ExpectedToFail(value = "any shard may have moved to those two", withExceptions = AssertionError.class)
    void andOnlyThoseOfTwoMissingNodes() {
        assertWholeShardsServeAfterAPowerLoss(List.of("n0", "n1", "n2", "n3"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterAPowerLossTheWaitIsExplainedAndEndsWithAWordOrAllButOneOfThem(boolean vouches) {
        world.runFor(1000);
        world.machines().forEach(Machine::losePower);
        FOUNDERS.forEach(cluster::start);
        world.runFor(20_000);
        assertThat(cluster.ask("n0", Administration::stalls).stalls())
                .contains(new Stall(
                        ShardEntry.CONTROL_GROUP, Stall.Cause.UNPROVEN_DISKS, "n0", LATE, List.of(), FOUNDERS));

        if (vouches) {
            cluster.ask("n0", admin -> admin.vouch(FOUNDERS));
        } else {
            List.of("n3", "n4").forEach(cluster::start);
        }
        world.runFor(5000);

        assertThat(ledBy(FOUNDERS)).contains(ShardEntry.CONTROL_GROUP);
    }

    private void assertWholeShardsServeAfterAPowerLoss(List<String> started) {
        ClusterView before = cluster.awaitView("n0", 60_000, view -> BareCluster.replicasOn(view, "n5") > 0);
        world.runFor(30_000);
        List<Integer> whole = cluster.ask("n0", Administration::cluster).shards().stream()
                .filter(shard -> started.containsAll(shard.replicas()))
                .map(ClusterView.Shard::id)
                .toList();
        world.machines().forEach(Machine::losePower);

        started.forEach(cluster::start);
        world.runFor(12_000);

        assertThat(whole).isNotEmpty().hasSizeLessThan(before.shards().size());
        assertThat(ledBy(started)).containsAll(whole);
    }

    private void moveEverythingAndRestoreTheFounders() {
        world.runFor(1000);
        Runnable restore = cluster.backUp(FOUNDERS, true);
        cluster.up(6);
        FOUNDERS.forEach(node -> cluster.ask("n3", admin -> admin.decommission(node)));
        cluster.awaitView("n3", 300_000, view -> view.nodes().size() == 3);
        world.runFor(5000);
        world.machines().forEach(Machine::kill);
        restore.run();
    }

    private List<Integer> ledBy(List<String> nodes) {
        return nodes.stream()
                .flatMap(node -> cluster.groupsOn(node).stream())
                .filter(Group::isLeader)
                .map(Group::id)
                .toList();
    }
}
