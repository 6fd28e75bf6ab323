package io.idgraph.client;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** What each node has done since its process began, by its ID. */
public record Activity(Map<String, Node> nodes, List<String> missingNodes) {
    /** The events are those that came in through the node. The bytes are its graphs' memory. */
    public record Node(
            long uptimeMs,
            long eventsSaved,
            long eventsRefused,
            long eventsHandedBack,
            long bytes,
            long limitBytes,
            int replicas,
            int leaderlessReplicas,
            Requests writes,
            Requests lookups) {}

    /** The map says how many of those answered took at most so many milliseconds. */
    public record Requests(long answered, long overloaded, long unavailable, SortedMap<Integer, Long> withinMs) {}
}
