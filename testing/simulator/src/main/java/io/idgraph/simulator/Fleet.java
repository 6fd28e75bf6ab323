package io.idgraph.simulator;

import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.List;
import java.util.stream.Stream;

/** Finds, stops and starts a drill's nodes. */
final class Fleet {
    static final long CALLS_END_MILLIS = 500;

    private static final long RESTART_GAP_MILLIS = 8_000;

    private final World world;
    private final Cluster cluster;
    private boolean restartsNodes = true;

    Fleet(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    /** For a step in which a restart would be a further fault. */
    void withoutRestarts(Runnable task) {
        restartsNodes = false;
        task.run();
        restartsNodes = true;
    }

    void restartNowAndThen() {
        world.schedule((long) (world.random().nextExponential() * RESTART_GAP_MILLIS), () -> {
            SimulatedNode node = world.pick(cluster.nodes());
            if (restartsNodes && node.machine().isRunning()) {
                node.kill();
                node.start();
            }
            restartNowAndThen();
        });
    }

    void stopAll() {
        cluster.nodes().forEach(SimulatedNode::kill);
        world.runFor(CALLS_END_MILLIS);
    }

    void startSoon(List<SimulatedNode> nodes) {
        int spreadMillis = world.pick(List.of(1, 2_000));
        nodes.forEach(node -> world.schedule(world.random().nextInt(spreadMillis), node::start));
        world.runFor(spreadMillis);
    }

    Stream<Group> leaders() {
        return cluster.nodes().stream().flatMap(node -> node.groups().stream()).filter(Group::isLeader);
    }

    List<String> votersOfControlGroup() {
        return LoopIds.nodesOf(leaders()
                .filter(group -> group.id() == ShardEntry.CONTROL_GROUP)
                .findFirst()
                .orElseThrow()
                .voters());
    }

    static List<String> votersWith(Group group, String leavingNode, String arriving) {
        return group.voters().stream()
                .map(voter -> LoopIds.shareNode(voter, leavingNode) ? arriving : voter)
                .toList();
    }

    List<SimulatedNode> allBut(List<SimulatedNode> some) {
        return cluster.nodes().stream().filter(node -> !some.contains(node)).toList();
    }
}
