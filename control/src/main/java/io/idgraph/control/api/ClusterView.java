package io.idgraph.control.api;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes and shards, for operators.
 *
 * @param controlLeader null if the control group did not answer, in which case this is the asked node's last knowledge
 */
public record ClusterView(
        List<Node> nodes,
        List<Shard> shards,
        @Nullable String controlLeader,
        List<String> controlReplicas,
        List<NodeProblem> problems) {
    /** The same with one entry for each node, in place of one for each of its loops. */
    public ClusterView byNode() {
        Map<String, Node> whole = new LinkedHashMap<>();
        nodes.forEach(loop -> whole.merge(LoopIds.nodeOf(loop.id()), loop, Node::with));
        return new ClusterView(
                List.copyOf(whole.values()),
                shards.stream()
                        .map(shard -> new Shard(
                                shard.id(), nodeOf(shard.leader()), LoopIds.nodesOf(shard.replicas()), shard.bytes()))
                        .toList(),
                nodeOf(controlLeader),
                LoopIds.nodesOf(controlReplicas),
                problems.stream()
                        .map(found -> new NodeProblem(LoopIds.nodeOf(found.node()), found.problem()))
                        .distinct()
                        .toList());
    }

    private static @Nullable String nodeOf(@Nullable String loop) {
        return loop == null ? null : LoopIds.nodeOf(loop);
    }

    /** A problem, and the node that reports it. */
    public record NodeProblem(String node, Problem problem) {}

    /** One node. {@code bytes} is what its replicas hold, and {@code health} its state if it were not draining. */
    public record Node(
            String id, String url, String zone, int cell, State state, State health, long bytes, Levels levels) {
        public boolean isDown() {
            return health == State.DOWN;
        }

        /** A node whose loops differ is on its way up or down. */
        private Node with(Node loop) {
            State both = health == loop.health ? health : State.RECOVERING;
            return new Node(
                    id, url, zone, cell, state == State.DRAINING ? state : both, both, bytes + loop.bytes, levels);
        }
    }

    /** One shard. {@code leader} is null while none is known. */
    public record Shard(int id, @Nullable String leader, List<String> replicas, long bytes) {}

    /** A node's state. The ordinal travels between nodes. */
    public enum State {
        UP,
        /** Running, but it does not yet trust its disk, or some of its replicas are still catching up. */
        RECOVERING,
        DOWN,
        /** Being decommissioned. It leaves the list once it holds nothing. */
        DRAINING,
        /** The control group could not be asked. */
        UNKNOWN
    }
}
