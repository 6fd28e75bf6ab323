package io.idgraph.client;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cluster's nodes and shards. */
public record ClusterInfo(List<Node> nodes, List<Shard> shards, List<Problem> problems) {
    /** Something that an operator should know of, and the node that reports it. */
    public record Problem(String node, String kind, String message) {}

    /** One of a node's threads that hold data. A large machine has several, which may be in different cells. */
    public record Loop(URI endpoint, int cell) {}

    public record Node(String id, @Nullable URI url, String state, int cell, List<Loop> loops) {
        public boolean isUp() {
            return state.equals("up");
        }
    }

    public record Shard(String id, @Nullable String leader, List<String> replicas) {}

    public Optional<Node> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    public Optional<Node> leaderOf(String shardId) {
        return shards.stream()
                .filter(shard -> shard.id().equals(shardId))
                .findFirst()
                .map(Shard::leader)
                .flatMap(this::node);
    }
}
