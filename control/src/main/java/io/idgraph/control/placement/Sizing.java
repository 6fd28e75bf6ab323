package io.idgraph.control.placement;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;

/**
 * The sizes that follow from a cluster's machines.
 *
 * @param shardBytes what each would hold if every node were full
 * @param wholeTenantBytes the largest tenant that is left on one shard
 * @param hasSpareNodes false while every loop holds every shard, when moving or spreading a tenant would free nothing
 */
public record Sizing(double shardBytes, double wholeTenantBytes, boolean hasSpareNodes) {
    public static final int SHARDS_MIN = 4;

    /** The share of a node's memory that its replicas may fill. The rest is for requests, logs and checkpoints. */
    private static final double MEMORY_SHARE = 0.7;

    /** All of a loop's shards share one thread, so cores beyond the second earn it no more work. */
    private static final int CORES_COUNTED_MAX = 2;

    private static final double SLICE_SHARE_AFTER_WIDENING = 0.5;

    /** A shard is checkpointed, copied and loaded whole, so one tenant may not make it much larger than the others. */
    private static final double WHOLE_TENANT_BYTES = 2.0 * (1 << 30);

    private static final int PARTITIONS_ALWAYS_ALLOWED = 64;
    private static final int PARTITIONS_PER_NODE = 4;

    static Sizing of(List<NodeInfo> nodes) {
        int shards = Math.max(SHARDS_MIN, nodes.size());
        var room = nodes.stream().mapToDouble(Sizing::roomBytes).summaryStatistics();
        double halfOfANode = room.getAverage() / 2;
        double allRoom = nodes.stream()
                .mapToDouble(loop -> roomBytes(loop) / loop.loops())
                .sum();
        double shardBytes = Math.min(halfOfANode, allRoom / ShardEntry.REPLICAS / shards);
        double wholeTenantBytes = Math.min(halfOfANode, Math.max(WHOLE_TENANT_BYTES, shardBytes));
        // Each of three machines holds all of a tenant, however many loops it is spread over.
        boolean spreadingFrees =
                nodes.stream().filter(loop -> LoopIds.isFirst(loop.id())).count() > ShardEntry.REPLICAS;
        boolean hasSpareLoops = nodes.size() > ShardEntry.REPLICAS;
        return new Sizing(
                Math.max(1, shardBytes),
                hasSpareLoops && !spreadingFrees ? Double.POSITIVE_INFINITY : wholeTenantBytes,
                hasSpareLoops);
    }

    public static void requireRoomFor(int partitions, int nodes) {
        int most = Math.max(PARTITIONS_ALWAYS_ALLOWED, PARTITIONS_PER_NODE * nodes);
        if (partitions > most) {
            throw new ServiceException(
                    Failure.INVALID, "partitions may be at most " + most + " in a cluster of this size");
        }
    }

    /** Enough for a tenant of this size to have room to grow. */
    int slicesFor(double bytes) {
        return (int) Math.ceil(bytes / (SLICE_SHARE_AFTER_WIDENING * shardBytes));
    }

    static int slots(NodeInfo node) {
        return Math.clamp(node.cores(), 1, CORES_COUNTED_MAX);
    }

    static double roomBytes(NodeInfo node) {
        return Math.max(1, node.memoryBytes() * MEMORY_SHARE);
    }
}
