package io.idgraph.cli.local;

import io.idgraph.client.ClusterInfo;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Asks one node whether it and its cluster serve. */
final class Readiness {
    /** A recovering node already serves through its peers, and may have much to copy. */
    private static final Duration RECOVERY_WAIT = Duration.ofSeconds(20);

    private final IdgraphClient client;
    private final String nodeId;
    private final long began = System.nanoTime();

    Readiness(URI url, String nodeId, String adminKey) {
        this.client = IdgraphClient.builder(List.of(url), adminKey)
                .routeToLeaders(false)
                .retryFor(Duration.ZERO)
                .build();
        this.nodeId = nodeId;
    }

    /** What is still missing, if anything. */
    Optional<String> obstacle() {
        ClusterInfo cluster;
        try {
            cluster = client.cluster();
        } catch (IdgraphException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        String state = cluster.node(nodeId).map(ClusterInfo.Node::state).orElse("not a member");
        if (!isServing(state)) {
            return Optional.of(nodeId + " is " + state);
        }
        if (cluster.shards().isEmpty()) {
            return Optional.of("there are no shards yet");
        }
        return cluster.shards().stream()
                .filter(shard -> shard.leader() == null)
                .map(shard -> "shard " + shard.id() + " has no leader")
                .findFirst();
    }

    private boolean isServing(String state) {
        return switch (state) {
            case "up", "draining" -> true;
            case "recovering" -> System.nanoTime() - began > RECOVERY_WAIT.toNanos();
            default -> false;
        };
    }
}
