package io.idgraph.cli.local;

import io.idgraph.client.ClusterInfo;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Asks one node whether it and its cluster serve. */
final class Readiness {
    /** A recovering node already serves through its peers, and may have much to copy. */
    private static final Duration RECOVERY_WAIT = Duration.ofSeconds(5);

    private static final String NO_MEMBER = "not a member";

    private final IdgraphClient client;
    private final String nodeId;
    private final boolean isNew;
    private final long began;

    /** A node that is not new and is no member has been decommissioned, and will never join. */
    Readiness(URI url, String nodeId, boolean isNew, String adminKey, long beganNanos) {
        this.began = beganNanos;
        this.client = IdgraphClient.builder(List.of(url), adminKey)
                .routeToLeaders(false)
                .retryFor(Duration.ZERO)
                .build();
        this.nodeId = nodeId;
        this.isNew = isNew;
    }

    /** What is still missing, if anything. */
    Optional<String> obstacle() {
        ClusterInfo cluster;
        try {
            cluster = client.cluster();
        } catch (IdgraphException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        String state = cluster.node(nodeId).map(ClusterInfo.Node::state).orElse(NO_MEMBER);
        if (!isServing(state)) {
            return Optional.of(nodeId + " is " + state);
        }
        if (state.equals(NO_MEMBER)) {
            return Optional.empty(); // After a restore it no longer hears from the cluster.
        }
        if (cluster.shards().isEmpty()) {
            return Optional.of("there are no shards yet");
        }
        return cluster.shards().stream()
                .filter(shard -> shard.leader() == null)
                .map(shard -> "shard " + shard.id() + " has no leader")
                .findFirst();
    }

    private boolean isReady() {
        try {
            client.call(Request.get("readyz"));
            return true;
        } catch (IdgraphException notYet) {
            return false;
        }
    }

    private boolean isServing(String state) {
        return switch (state) {
            case "up", "draining" -> true;
            case "recovering" -> System.nanoTime() - began > RECOVERY_WAIT.toNanos() && isReady();
            case NO_MEMBER -> !isNew;
            default -> false;
        };
    }
}
