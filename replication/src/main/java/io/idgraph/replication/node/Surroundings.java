package io.idgraph.replication.node;

import io.idgraph.replication.Guide;
import java.util.HashMap;
import java.util.Map;

/** Holds the node's guide, which is built after its replicas' host. */
public final class Surroundings {
    private final Map<String, Long> heardAtMillis = new HashMap<>();
    private Guide guide = Guide.NONE;

    Guide guide() {
        return guide;
    }

    public void consult(Guide newGuide) {
        guide = newGuide;
    }

    public void heardFrom(String peer, long millis) {
        heardAtMillis.put(peer, millis);
    }

    /** About any group. Followers may have nothing to say to each other. */
    public boolean hasHeardSince(String peer, long millis) {
        return heardAtMillis.getOrDefault(peer, Long.MIN_VALUE) >= millis;
    }
}
