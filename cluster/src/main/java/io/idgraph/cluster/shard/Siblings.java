package io.idgraph.cluster.shard;

import io.idgraph.control.api.Footprint;
import io.idgraph.graph.table.SparePages;
import io.idgraph.platform.LoopIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** What the loops of one node know of each other: they share its memory, and read each other's replicas. Any thread may call it. */
public final class Siblings {
    private final SparePages pages = new SparePages();
    private final Map<Integer, List<Shards>> holdersByShard = new ConcurrentHashMap<>();
    private final Map<Class<?>, Object> byKind = new ConcurrentHashMap<>();
    private final AtomicLong blockBytes = new AtomicLong();
    private final Map<String, Footprint> held = new HashMap<>();
    private final Map<String, Integer> replicas = new HashMap<>();
    private final Map<String, Map<List<String>, Missed>> missedByNode = new HashMap<>();

    /** By how many bytes so many shards have grown since a peer's last survey. */
    public record Missed(long bytes, int shards) {
        Missed plus(Missed other) {
            return new Missed(bytes + other.bytes, shards + other.shards);
        }
    }

    public SparePages pages() {
        return pages;
    }

    /** The node's one object of a kind, for the packages above this one. */
    public <T> T shared(Class<T> kind, Supplier<T> first) {
        return kind.cast(byKind.computeIfAbsent(kind, _ -> first.get()));
    }

    /** The memory that is promised to blocks under way. */
    public AtomicLong blockBytes() {
        return blockBytes;
    }

    /** Notes what this loop's tenants hold, and gives the total of all loops. */
    public synchronized Footprint hold(String loop, Footprint own) {
        held.put(loop, own);
        return held.values().stream().reduce(Footprint.NONE, Footprint::plus);
    }

    /** The same for their replicas. */
    public synchronized int holdReplicas(String loop, int own) {
        replicas.put(loop, own);
        return replicas.values().stream().reduce(0, Integer::sum);
    }

    /** Notes what a peer's loop has missed of this one's shards, and gives the total between their two nodes. */
    public synchronized Missed miss(String loop, String peer, Missed own) {
        Map<List<String>, Missed> byLoops = missedByNode.computeIfAbsent(LoopIds.nodeOf(peer), _ -> new HashMap<>());
        byLoops.put(List.of(loop, peer), own);
        return byLoops.values().stream().reduce(Missed::plus).orElseThrow();
    }

    /** Those that have said what they hold, which each does soon after its start. */
    public synchronized int loops() {
        return Math.max(1, held.size());
    }

    /** The loops that have a replica of the shard. There are two while it moves from the first to the second. */
    List<Shards> holdersOf(int shard) {
        return holdersByShard.computeIfAbsent(shard, _ -> new CopyOnWriteArrayList<>());
    }
}
