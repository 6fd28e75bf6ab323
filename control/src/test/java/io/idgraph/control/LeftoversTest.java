package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.Lists;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.node.StallSurvey;
import io.idgraph.platform.Network;
import io.idgraph.replication.Group;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas that the cluster has moved on from come back. */
class LeftoversTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final List<String> LATER = List.of("n3", "n4", "n5");

    private final BareCluster cluster = new BareCluster(1).up(3);
    private final World world = cluster.world;

    @BeforeEach
    void addShards() {
        cluster.ensureTenant("n0", "wide", 10);
        world.runFor(5_000);
    }

    @Test
    void aNodeThatReturnsAfterItsMatesHaveLeftCallsNothingStalled() {
        world.machine("n2").kill();
        LATER.forEach(node -> cluster.start(world.addMachine(node).name()));
        world.runFor(10_000);
        List.of("n0", "n1").forEach(node -> cluster.ask("n3", admin -> admin.decommission(node)));
        cluster.awaitView("n3", 300_000, view -> view.nodes().size() == 4 && BareCluster.replicasOn(view, "n2") == 0);
        world.runFor(10_000);
        world.machine("n0").kill();
        world.machine("n1").kill();
        world.machine("n1").drive().wipe();
        cluster.start("n2", LATER);
        cluster.start("n1", LATER);
        world.runFor(10_000);

        assertThat(cluster.ask("n3", Administration::cluster).problems()).isEmpty();
        assertThat(cluster.ask("n3", admin -> admin.acceptLoss(List.of("n0"))).stalls())
                .isEmpty();
        assertThat(world.runUntil(this::hasTwoHistories, 10_000)).isFalse();
    }

    @Test
    void anAcceptedLossReopensOnlyTheGroupsNamedAndOnlyInTime() {
        loseTwoDisks();

        assertThatThrownBy(() -> acceptLossOfShard1(-1)).isInstanceOf(ServiceException.class);
        assertThat(world.runUntil(() -> !leadersOf(1).isEmpty(), 5_000)).isFalse();

        acceptLossOfShard1(1);
        world.runFor(5_000);
        assertThat(leadersOf(1)).hasSize(1);
        assertThat(leadersOf(2)).isEmpty();
    }

    @Test
    void anAcceptedLossThatLayInAPausedNodeDoesNothing() {
        loseTwoDisks();
        CompletableFuture<StallReport> accepted =
                cluster.control("n1").administration().acceptLoss(List.of());
        world.network().setFilter(message -> {
            if (message.from().equals("n0") && message.to().equals("n1") && message.lane() == Network.Lane.CALLS) {
                world.machine("n0").pause();
            }
            return true;
        });
        assertThat(world.await(accepted, BareCluster.CALL_MILLIS).silentNodes()).containsExactly("n0");
        world.network().setFilter(_ -> true);
        world.runFor(5_000);
        world.machine("n0").resume();

        assertThat(world.runUntil(() -> !leadersOf(1).isEmpty(), 10_000)).isFalse();
    }

    /** The control group moves out of harm's way first. */
    private void loseTwoDisks() {
        cluster.up(6);
        world.runFor(60_000);
        cluster.wish(List.of(
                new Change.ReplicasWanted(0, List.of("n3", "n4", "n5")),
                new Change.ReplicasWanted(1, FOUNDERS),
                new Change.ReplicasWanted(2, FOUNDERS)));
        world.runFor(5_000);
        FOUNDERS.forEach(node -> world.machine(node).kill());
        List.of("n1", "n2").forEach(node -> world.machine(node).drive().wipe());
        FOUNDERS.forEach(cluster::start);
        world.runFor(10_000);
    }

    private void acceptLossOfShard1(long millisLeft) {
        var order = new ByteWriter().zigzag(millisLeft);
        Lists.writeShards(List.of(1), order);
        Lists.writeNodes(List.of(), order);
        order.list(List.<Stall>of(), Stall::write);
        StallSurvey.answer(
                ControlRequest.ACCEPT_LOSS,
                order.reader(),
                cluster.replicas("n0"),
                new Catalog(),
                _ -> {},
                0,
                new ByteWriter());
    }

    private boolean hasTwoHistories() {
        return IntStream.rangeClosed(0, 10)
                .anyMatch(group -> leadersOf(group).stream()
                                .map(Group::generation)
                                .distinct()
                                .count()
                        > 1);
    }

    private List<Group> leadersOf(int id) {
        return world.machines().stream()
                .filter(Machine::isRunning)
                .flatMap(machine -> cluster.groupsOn(machine.name()).stream())
                .filter(group -> group.id() == id && group.isLeader())
                .toList();
    }
}
