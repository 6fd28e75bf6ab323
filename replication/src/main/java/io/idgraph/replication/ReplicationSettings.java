package io.idgraph.replication;

/**
 * Sizes and times of replication. All nodes of a cluster must use the same {@code snapshotEveryEntries}.
 *
 * @param heartbeatMillis how often a leader speaks, and a disk's counter rises; a leader is given up after four
 * @param segmentBytes the size at which the log moves to a new file
 * @param checkpointLogBytes a group is checkpointed once its log is larger than both this and its last checkpoint
 * @param logBytesMax the size of the whole log at which the groups that hold its oldest file are checkpointed
 * @param snapshotEveryEntries the most entries between a group's checkpoints
 * @param cacheBytes how much of the newest entries stays in memory
 * @param catchUpBytesPerSecond how fast a node fetches checkpoints
 * @param reservedDiskBytes free space below which the log takes no more
 */
public record ReplicationSettings(
        long heartbeatMillis,
        long segmentBytes,
        long checkpointLogBytes,
        long logBytesMax,
        int snapshotEveryEntries,
        long cacheBytes,
        long catchUpBytesPerSecond,
        long reservedDiskBytes) {
    private static final long MIB = 1 << 20;

    public static ReplicationSettings defaults() {
        return new ReplicationSettings(250, 32 * MIB, 256 * MIB, 1536 * MIB, 200_000, 16 * MIB, 64 * MIB, 64 * MIB);
    }

    /** The default times with sizes so small that a short test meets every kind of checkpoint and truncation. */
    public static ReplicationSettings tiny() {
        return new ReplicationSettings(250, 16 << 10, 16 << 10, 128 << 10, 200, 4 << 10, MIB, 4 << 10);
    }
}
