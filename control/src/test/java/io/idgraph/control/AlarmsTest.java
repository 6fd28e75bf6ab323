package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an operator is told, and is not. */
class AlarmsTest {
    private final BareCluster cluster = new BareCluster(1);
    private final World world = cluster.world;

    @Test
    void aDeadNodeIsStillDownWhileItDrains() {
        cluster.up(4);
        world.runFor(20_000);
        world.machine("n3").kill();
        cluster.awaitView("n0", 6_000, view -> BareCluster.count(view, ClusterView.State.DOWN) == 1);
        cluster.ask("n0", admin -> admin.decommission("n3"));

        ClusterView.Node dead =
                cluster.ask("n0", Administration::cluster).nodes().getLast();
        assertThat(dead.state()).isEqualTo(ClusterView.State.DRAINING);
        assertThat(dead.isDown()).isTrue();
    }

    @Test
    void aShardThatNeverOpenedIsNoStall() {
        cluster.up(4);
        world.runFor(20_000);
        world.machine("n3").kill();
        cluster.ensureTenant("n0", "wide", 8);
        cluster.ask("n0", admin -> admin.decommission("n3"));
        world.runFor(120_000);

        assertThat(cluster.ask("n0", Administration::cluster).problems()).isEmpty();
        assertThat(cluster.ask("n0", Administration::stalls).stalls()).isEmpty();
    }

    @Test
    void aSeedThatHasLeftIsNotCalledAgain() {
        cluster.up(4).ask("n1", admin -> admin.decommission("n0"));
        cluster.awaitView("n1", 90_000, view -> view.nodes().size() == 3);
        world.runFor(10_000);
        world.machine("n0").kill();
        List<String> callers = new ArrayList<>();
        world.network()
                .setFilter(message -> message.lane() != Network.Lane.CALLS
                        || !message.to().equals("n0")
                        || callers.add(message.from()));
        world.runFor(30_000);

        assertThat(cluster.ask("n1", Administration::stalls).silentNodes()).isEmpty();
        assertThat(callers).isEmpty();
    }

    @Test
    void aNodeThatIsCutFromAShardsLeaderIsNotUp() {
        cluster.up(3);
        world.runFor(20_000);
        ClusterView before = cluster.ask("n0", Administration::cluster);
        List<String> others = before.controlReplicas().stream()
                .filter(node -> !node.equals(before.controlLeader()))
                .toList();
        world.network().cut(others.getFirst(), others.getLast());

        cluster.awaitView(
                before.controlLeader(), 10_000, view -> BareCluster.count(view, ClusterView.State.RECOVERING) > 0);
        world.network().heal();
        cluster.awaitView("n0", 10_000, view -> BareCluster.count(view, ClusterView.State.UP) == 3);
    }

    @Test
    void norIsOneWhoseEmptyReplicaIsBeingRebuiltElsewhere() {
        cluster.up(4);
        world.runFor(20_000);
        world.network()
                .setFilter(sent -> sent.lane() != Network.Lane.REPLICATION
                        || !(Envelope.decode(sent.bytes()).message() instanceof Message.CheckpointChunk));
        world.machine("n3").kill();
        world.machine("n3").drive().wipe();
        world.runFor(ControlSettings.defaults().rebuildAfterMillis() + 5_000);

        cluster.start("n3");
        world.runFor(10_000);

        ClusterView view = cluster.ask("n0", Administration::cluster);
        assertThat(BareCluster.replicasOn(view, "n3")).isPositive();
        assertThat(BareCluster.count(view, ClusterView.State.RECOVERING)).isOne();
        world.network().setFilter(_ -> true);
        cluster.awaitView("n0", 30_000, later -> BareCluster.count(later, ClusterView.State.UP) == 4);
    }
}
