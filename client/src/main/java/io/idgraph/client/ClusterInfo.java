package io.idgraph.client;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A cluster's nodes, shards and level. Releases before 0.5.0 report no levels, which are then 0. */
public record ClusterInfo(List<Node> nodes, List<Shard> shards, List<Problem> problems, int level) {
    /** Something that an operator should know of, and the node that reports it. */
    public record Problem(String node, String kind, String message) {}

    /** Its release can run at the levels from {@code minLevel} to {@code maxLevel}. */
    public record Node(String id, @Nullable URI url, String state, int cell, int minLevel, int maxLevel) {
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
