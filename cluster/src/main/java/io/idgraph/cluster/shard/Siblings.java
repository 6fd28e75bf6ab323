package io.idgraph.cluster.shard;

import io.idgraph.control.api.Footprint;
import io.idgraph.graph.table.SparePages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** What the loops of one node know of each other: they share its memory, and read each other's replicas. Any thread may call it. */
public final class Siblings {
    private final SparePages pages = new SparePages();
    private final Map<Integer, List<Shards>> holdersByShard = new ConcurrentHashMap<>();
    private final Map<String, Footprint> held = new HashMap<>();

    public SparePages pages() {
        return pages;
    }

    /** Notes what this loop's tenants hold, and gives the total of all loops. */
    public synchronized Footprint hold(String loop, Footprint own) {
        held.put(loop, own);
        return held.values().stream().reduce(Footprint.NONE, Footprint::plus);
    }

    /** The loops that have a replica of the shard. There are two while it moves from the first to the second. */
    List<Shards> holdersOf(int shard) {
        return holdersByShard.computeIfAbsent(shard, _ -> new CopyOnWriteArrayList<>());
    }
}
