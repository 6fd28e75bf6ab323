package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.ShardContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Knows when a shard must take no more links. Every replica has to hold whatever is committed, so a node that runs
 * short of memory tells the leaders of all its shards, while there is still room for what is on its way. A tenant that
 * takes most of a node is refused a little sooner, so that it cannot use up its neighbours' last room.
 *
 * <p>A node that is short of disk says so too. The shard can do without one disk, so it takes two to stop its links.
 */
public final class Capacity {
    private static final long CHECK_MILLIS = 250;
    private static final long REPORT_LASTS_MILLIS = 2_000;
    private static final int MARGINS_PER_LIMIT = 16;
    private static final long MARGIN_BYTES_OF_RETRACTIONS_MIN = 16 << 20;
    private static final int DISKS_TO_STOP = 2;
    private static final int NO_TENANT = -1;

    private final Loop loop;
    private final ShardContext context;
    private final Shards shards;
    private final GroupCalls groups;
    private final Replicas replicas;
    private final long tableBytesMax;
    private final Map<Integer, Long> fullUntil = new HashMap<>();
    private final Map<Integer, Map<String, Long>> shortOfDiskUntil = new HashMap<>();
    private boolean nodeIsFull;
    private boolean reserveIsSpent;
    private double heapShare;
    private int crowdingTenant = NO_TENANT;

    /** A fifth of the memory is left for the heap, buffers and writes under way. */
    public Capacity(
            ShardContext context, Shards shards, Calls calls, GroupCalls groups, Replicas replicas, long memoryBytes) {
        this.loop = context.loop();
        this.context = context;
        this.shards = shards;
        this.groups = groups;
        this.replicas = replicas;
        this.tableBytesMax = memoryBytes / 5 * 4;
        calls.serve(Method.SHARD_FULL, (from, in) -> {
            int shard = shards.leader(in.smallVarint()).id();
            if (in.bool()) {
                fullUntil.put(shard, loop.millis() + REPORT_LASTS_MILLIS);
            }
            if (in.bool()) {
                shortOfDiskUntil
                        .computeIfAbsent(shard, _ -> new HashMap<>())
                        .put(from, loop.millis() + REPORT_LASTS_MILLIS);
            }
            return CompletableFuture.completedFuture(new ByteWriter().bool(isFull(shard)));
        });
        loop.every(CHECK_MILLIS, this::check);
    }

    /** For a shard that this node leads. */
    public boolean isFull(int shard) {
        return nodeIsFull || loop.millis() < fullUntil.getOrDefault(shard, Long.MIN_VALUE) || isShortOfDisk(shard);
    }

    public boolean isShortOfDisk(int shard) {
        Map<String, Long> reports = shortOfDiskUntil.get(shard);
        if (reports == null) {
            return false;
        }
        reports.values().removeIf(until -> until <= loop.millis());
        return reports.size() >= DISKS_TO_STOP;
    }

    /** Retractions and blocks are taken a little past the limit, but they need room too. */
    public boolean hasRoom(int shard, int tenant, boolean forLinks) {
        return forLinks ? !isFull(shard) && tenant != crowdingTenant : !reserveIsSpent && diskTakesWrites();
    }

    /** How much of the heap that large profiles may take is taken, from 0 to about 1. */
    public double heapShare() {
        return heapShare;
    }

    public boolean diskTakesWrites() {
        return replicas.canWrite();
    }

    /** Asks a shard's leader whether the shard is full. */
    public CompletableFuture<Boolean> ask(int shard) {
        return exchange(shard, false, false);
    }

    private CompletableFuture<Boolean> exchange(int shard, boolean outOfMemory, boolean shortOfDisk) {
        var request = new ByteWriter().varint(shard).bool(outOfMemory).bool(shortOfDisk);
        return groups.toLeader(shard, Method.SHARD_FULL, request, loop.millis() + CHECK_MILLIS)
                .thenApply(ByteReader::bool);
    }

    private void check() {
        var bytesByTenant = new TreeMap<Integer, Long>();
        shards.all()
                .forEach(shard -> shard.tenants()
                        .forEach(tenant -> bytesByTenant.merge(tenant.ref().id(), tenant.bytes(), Long::sum)));
        long graphBytes =
                bytesByTenant.values().stream().mapToLong(Long::longValue).sum();
        long heapBytes = graphBytes - context.memory().usedBytes();
        // The collector needs as much again as the heap holds. Open scans are in the tables' memory, but in no tenant.
        long bytes = context.memory().usedBytes() + 2 * Math.max(0, heapBytes);
        long margin = tableBytesMax / MARGINS_PER_LIMIT;
        long heapRoom = context.settings().heapBytesMax() - Math.max(0, heapBytes);
        heapShare = (double) heapBytes / context.settings().heapBytesMax();
        nodeIsFull = bytes > tableBytesMax || heapRoom < 0;
        reserveIsSpent = bytes > tableBytesMax + Math.max(margin, MARGIN_BYTES_OF_RETRACTIONS_MIN);
        boolean nearlyFull =
                bytes > tableBytesMax - margin || heapRoom < context.settings().heapBytesMax() / MARGINS_PER_LIMIT;
        crowdingTenant = bytesByTenant.entrySet().stream()
                .filter(tenant -> nearlyFull && tenant.getValue() > graphBytes / 2)
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(NO_TENANT);
        boolean shortOfDisk = replicas.isShortOfSpace();
        if (nodeIsFull || shortOfDisk) {
            shards.all().stream().map(Shard::id).toList().forEach(shard -> exchange(shard, nodeIsFull, shortOfDisk));
        }
    }
}
