package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reports every group that has long had no leader, whatever the cause. A replica explains only the stalls that it
 * understands, and a shard whose nodes are all down has none to speak for it.
 */
public final class LeaderlessWatch {
    private static final int STALLED_SECONDS = 10;

    private final Loop loop;
    private final CatalogCopy copy;
    private final Replicas replicas;
    private final Heartbeats heartbeats;
    private final Map<Integer, Long> sinceMillis = new TreeMap<>();

    public LeaderlessWatch(Loop loop, CatalogCopy copy, Replicas replicas, Heartbeats heartbeats) {
        this.loop = loop;
        this.copy = copy;
        this.replicas = replicas;
        this.heartbeats = heartbeats;
    }

    /** To be called regularly. */
    public List<Problem> problems() {
        Catalog catalog = copy.catalog();
        Set<Integer> leaderless =
                leaderless(catalog).filter(group -> !catalog.isUnborn(group)).collect(Collectors.toSet());
        sinceMillis.keySet().retainAll(leaderless);
        leaderless.forEach(group -> sinceMillis.putIfAbsent(group, loop.millis()));
        List<String> stalled = sinceMillis.entrySet().stream()
                .filter(since -> loop.millis() - since.getValue() >= STALLED_SECONDS * 1_000L)
                .map(since ->
                        since.getKey() == ShardEntry.CONTROL_GROUP ? "the control group" : "shard " + since.getKey())
                .toList();
        return stalled.isEmpty()
                ? List.of()
                : List.of(new Problem(
                        StallSurvey.STALLED_SHARD,
                        "no leader for over %d seconds in %s. Unless another problem names the cause, start the missing nodes, and see in the others' logs whether they are still loading or copying"
                                .formatted(STALLED_SECONDS, String.join(", ", stalled))));
    }

    /** The control leader speaks for all groups. Without it, each node does for its own. */
    private Stream<Integer> leaderless(Catalog catalog) {
        if (!heartbeats.isAnswered()) {
            return replicas.leaderless().stream();
        }
        Group control = replicas.group(ShardEntry.CONTROL_GROUP);
        if (control == null || !control.isLeader()) {
            return Stream.empty();
        }
        Set<Integer> led = heartbeats.roster().observations(catalog).leaders().keySet();
        return catalog.openShards().stream().map(ShardEntry::id).filter(shard -> !led.contains(shard));
    }
}
