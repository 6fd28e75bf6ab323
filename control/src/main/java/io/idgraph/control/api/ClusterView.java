package io.idgraph.control.api;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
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
    /** Each node's loops, in order. */
    public SequencedMap<String, List<Node>> loopsByNode() {
        SequencedMap<String, List<Node>> loops = new LinkedHashMap<>();
        nodes.stream()
                .sorted(Comparator.comparing((Node loop) -> LoopIds.nodeOf(loop.id()))
                        .thenComparingInt(loop -> LoopIds.indexOf(loop.id())))
                .forEach(loop -> loops.computeIfAbsent(LoopIds.nodeOf(loop.id()), _ -> new ArrayList<>())
                        .add(loop));
        return loops;
    }

    /** The same cluster as an operator knows it, with one entry and one ID for all of a node's loops. */
    public ClusterView withLoopsJoined() {
        return new ClusterView(
                loopsByNode().values().stream().map(Node::joining).toList(),
                shards.stream()
                        .map(shard ->
                                new Shard(shard.id(), nodeOf(shard.leader()), nodesOf(shard.replicas()), shard.bytes()))
                        .toList(),
                nodeOf(controlLeader),
                nodesOf(controlReplicas),
                problems.stream()
                        .map(found -> new NodeProblem(LoopIds.nodeOf(found.node()), found.problem()))
                        .distinct()
                        .toList());
    }

    private static @Nullable String nodeOf(@Nullable String loop) {
        return loop == null ? null : LoopIds.nodeOf(loop);
    }

    private static List<String> nodesOf(List<String> loops) {
        return loops.stream().map(LoopIds::nodeOf).toList();
    }

    /** A problem, and the node that reports it. */
    public record NodeProblem(String node, Problem problem) {}

    /** One loop of a node, which clients reach at {@code endpoint}. {@code bytes} is what its replicas hold. */
    public record Node(String id, String url, String endpoint, String zone, int cell, State state, long bytes) {
        private static Node joining(List<Node> loops) {
            Node first = loops.getFirst();
            return new Node(
                    LoopIds.nodeOf(first.id),
                    first.url,
                    first.url,
                    first.zone,
                    first.cell,
                    loops.stream().allMatch(loop -> loop.state == first.state) ? first.state : State.RECOVERING,
                    loops.stream().mapToLong(Node::bytes).sum());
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
