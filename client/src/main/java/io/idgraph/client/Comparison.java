package io.idgraph.client;

import java.util.List;

/** How far the replicas of each shard have been compared. */
public record Comparison(List<Shard> shards) {
    /**
     * One shard's progress.
     *
     * @param state {@code running}, {@code equal}, {@code different} or {@code incomplete}
     * @param nodes those that differed, or gave no digest
     */
    public record Shard(int id, String state, List<String> nodes) {}

    public boolean isRunning() {
        return shards.stream().anyMatch(shard -> shard.state().equals("running"));
    }
}
