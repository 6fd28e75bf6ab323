package io.idgraph.control.leader;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.ShardEntry;
import java.util.HashMap;
import java.util.Map;

/**
 * How long nodes have been down, over all the terms in which this node has led the control group. If each term began
 * afresh, short ones would put a rebuild off for ever.
 */
final class Outages {
    private record Outage(long since, long lastSeen) {}

    private final Map<String, Outage> byNode = new HashMap<>();

    /** Enough for each other member to have a term that is too short for a rebuild. */
    private final long gapMillisMax;

    Outages(ControlSettings settings) {
        gapMillisMax = ShardEntry.REPLICAS * settings.rebuildAfterMillis();
    }

    /** Gives the length of the outage. A node that was up only between two terms is at worst rebuilt early. */
    long noteDown(String node, long silentSince, long now) {
        Outage earlier = byNode.get(node);
        long since = earlier != null && silentSince - earlier.lastSeen <= gapMillisMax ? earlier.since : silentSince;
        byNode.put(node, new Outage(since, now));
        return now - since;
    }

    void noteHeard(String node) {
        byNode.remove(node);
    }

    void forget() {
        byNode.clear();
    }
}
