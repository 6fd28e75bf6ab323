package io.idgraph.replication.node;

import io.idgraph.replication.Guide;
import java.util.HashMap;
import java.util.Map;

/** Holds the node's guide, which is built after its replicas' host. */
public final class Surroundings {
    private final Map<String, Long> heardAtMillis = new HashMap<>();
    private final Map<String, Syncs> syncs = new HashMap<>();
    private Guide guide = Guide.NONE;

    private record Syncs(long millis, long toldAt) {}

    Guide guide() {
        return guide;
    }

    public void consult(Guide newGuide) {
        guide = newGuide;
    }

    public void heardFrom(String peer, long millis) {
        heardAtMillis.put(peer, millis);
    }

    public void noteSyncs(String peer, long syncMillis, long nowMillis) {
        syncs.put(peer, new Syncs(syncMillis, nowMillis));
    }

    /** How long the peer's syncs take, or 0 unless it has said so since then. Only leaders are told. */
    public long syncMillisOf(String peer, long sinceMillis) {
        Syncs last = syncs.get(peer);
        return last == null || last.toldAt() < sinceMillis ? 0 : last.millis();
    }

    /** About any group. Followers may have nothing to say to each other. */
    public boolean hasHeardSince(String peer, long millis) {
        return heardAtMillis.getOrDefault(peer, Long.MIN_VALUE) >= millis;
    }
}
