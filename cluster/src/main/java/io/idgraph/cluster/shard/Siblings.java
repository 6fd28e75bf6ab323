package io.idgraph.cluster.shard;

import io.idgraph.control.api.Footprint;
import io.idgraph.graph.table.SparePages;
import java.util.HashMap;
import java.util.Map;

/** What the loops of one node know of each other: they share its memory. Any thread may call it. */
public final class Siblings {
    private final SparePages pages = new SparePages();
    private final Map<String, Footprint> held = new HashMap<>();

    public SparePages pages() {
        return pages;
    }

    /** Notes what this loop's tenants hold, and gives the total of all loops. */
    public synchronized Footprint hold(String loop, Footprint own) {
        held.put(loop, own);
        return held.values().stream().reduce(Footprint.NONE, Footprint::plus);
    }
}
