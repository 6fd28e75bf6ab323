package io.idgraph.control;

import static io.idgraph.control.BareCluster.replicasOn;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.platform.Network;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the control leader decides when it is new, and when a move gets nowhere though every node reports. */
@Tag("long")
class MovesUnderFaultsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNewLeaderWaitsForSizesBeforeItDrainsANode(long seed) {
        var cluster = new BareCluster(seed).up(4);
        ClusterView before = cluster.awaitView("n0", 120_000, view -> replicasOn(view, "n3") == 3);
        before.shards().forEach(shard -> cluster.loads.add(new ShardLoad(shard.id(), 900 << 20, List.of())));
        cluster.world.runFor(10_000);
        String leaving = before.controlLeader();

        cluster.ask("n0", admin -> admin.decommission(leaving));
        cluster.world.runFor(40_000);

        ClusterView view = cluster.ask("n3", Administration::cluster);
        assertThat(view.controlLeader()).isNotEqualTo(leaving);
        assertThat(replicasOn(view, leaving)).isEqualTo(3);
        assertThat(view.problems().toString()).contains("no_room");

        cluster.world.addMachine("n4");
        cluster.start("n4");
        cluster.awaitView("n3", 120_000, after -> replicasOn(after, leaving) == 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aNewLeaderGivesNewTenantsLiveHomes(long seed) {
        var cluster = new BareCluster(seed).up(9);
        cluster.world.runFor(30_000);
        ClusterView before = cluster.ask("n0", Administration::cluster);
        List<String> down = before.shards().stream()
                .map(shard -> shard.replicas().stream()
                        .filter(node -> !before.controlReplicas().contains(node))
                        .toList())
                .filter(nodes -> nodes.size() > 1)
                .findFirst()
                .orElseThrow();
        down.subList(0, 2).forEach(node -> cluster.world.machine(node).kill());
        cluster.world.runFor(15_000);
        IntStream.range(0, 12).forEach(i -> cluster.ensureTenant("n0", "old" + i, 1));
        String leader = cluster.ask("n0", Administration::cluster).controlLeader();
        String asker = leader.equals("n0") ? "n1" : "n0";
        List<Integer> led = cluster.ask(asker, Administration::cluster).shards().stream()
                .filter(shard -> shard.leader() != null)
                .map(ClusterView.Shard::id)
                .toList();

        cluster.world.machine(leader).pause();

        assertThat(led).contains(cluster.ensureTenant(asker, "new", 1).home());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuildTurnsToAnotherNodeIfItsCopiesGetNowhere(boolean diskFills) {
        var cluster = new BareCluster(1).up(3);
        cluster.world.machine("n2").kill();
        cluster.world.runFor(65_000);
        cluster.world.network().setFilter(sent -> !sent.to().equals("n3") || sent.lane() != Network.Lane.REPLICATION);
        cluster.world.addMachine("n3");
        cluster.start("n3");
        cluster.awaitView("n0", 60_000, view -> BareCluster.count(view, ClusterView.State.UP) == 3);
        cluster.world.runFor(2_000);
        if (diskFills) {
            cluster.world.machine("n3").drive().fill(0);
            cluster.world.network().setFilter(_ -> true);
        }
        cluster.awaitView("n0", 60_000, view -> view.problems().toString().contains("stalled_move"));

        cluster.world.addMachine("n4");
        cluster.start("n4");

        cluster.awaitView("n0", 120_000, view -> replicasOn(view, "n2") == 0);
    }

    @Test
    void itIsCalledOffThoughTheControlGroupKeepsChangingItsLeader() {
        assertWhileLeadersTakeTurns(cluster -> cluster.replicas("n0").groups().stream()
                .noneMatch(group -> group.id() != 0 && group.members().contains("n3")));
    }

    @Test
    void andEndsMeanwhile() {
        assertWhileLeadersTakeTurns(cluster -> cluster.replicas("n0").groups().stream()
                .noneMatch(group -> group.id() != 0 && group.members().contains("n2")));
    }

    private static void assertWhileLeadersTakeTurns(Predicate<BareCluster> comesTrue) {
        var cluster = new BareCluster(1).up(3);
        cluster.world.machine("n2").kill();
        cluster.world.runFor(65_000);
        cluster.world.network().setFilter(sent -> !sent.to().equals("n3") || sent.lane() != Network.Lane.REPLICATION);
        for (String node : List.of("n3", "n4")) {
            cluster.world.addMachine(node);
            cluster.start(node);
            cluster.world.runFor(10_000);
        }

        for (int term = 0; term < 6; term++) {
            String leader = cluster.ask("n0", Administration::cluster).controlLeader();
            cluster.replicas(leader).group(0).transferLeadership(leader.equals("n0") ? "n1" : "n0");
            cluster.world.runFor(30_000);
        }

        assertThat(comesTrue.test(cluster)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true", "4, true", "5, true", "6, true"})
    void aDrainEndsThoughTheLeaderCannotReachAReplicaThatStays(long seed, boolean amongControlNodes) {
        var cluster = new BareCluster(seed).up(amongControlNodes ? 5 : 6);
        cluster.world.runFor(30_000);
        ClusterView before = cluster.ask("n0", Administration::cluster);
        ClusterView.Shard shard = before.shards().stream()
                .filter(one -> amongControlNodes
                        ? one.replicas().stream()
                                        .filter(before.controlReplicas()::contains)
                                        .count()
                                > 1
                        : !one.replicas().contains(before.controlLeader()))
                .findFirst()
                .orElseThrow();
        List<String> followers = shard.replicas().stream()
                .filter(node -> !node.equals(shard.leader()))
                .toList();
        cluster.world.network().cut(shard.leader(), followers.getFirst());
        cluster.world.runFor(3_000);

        String leaving = followers.getLast();
        String asker = before.nodes().stream()
                .map(ClusterView.Node::id)
                .filter(node -> !shard.replicas().contains(node))
                .findFirst()
                .orElseThrow();
        cluster.ask(asker, admin -> admin.decommission(leaving));

        cluster.awaitView(
                asker,
                120_000,
                view -> view.nodes().stream().noneMatch(node -> node.id().equals(leaving)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void theControlLeadersOwnDrainEndsThoughItCannotReachAMemberThatStays(long seed) {
        var cluster = new BareCluster(seed).up(5);
        cluster.world.runFor(30_000);
        String leaving = cluster.ask("n4", Administration::cluster).controlLeader();
        cluster.world.network().cut(leaving, leaving.equals("n0") ? "n1" : "n0");
        cluster.world.runFor(3_000);

        cluster.ask("n4", admin -> admin.decommission(leaving));

        cluster.awaitView("n4", 180_000, view -> !view.controlReplicas().contains(leaving));
        cluster.awaitView(
                "n4",
                120_000,
                view -> view.nodes().stream().noneMatch(node -> node.id().equals(leaving)));
    }
}
