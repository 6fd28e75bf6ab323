package io.idgraph.replication;

/**
 * Sizes and times of replication.
 *
 * @param heartbeatMillis how often a leader speaks; its followers give it up after three
 * @param segmentBytes the size at which the log moves to a new file
 * @param checkpointLogBytes the least log that makes a checkpoint worth writing
 * @param logBytesMax the limit of the whole log, on a node whose checkpoints are small
 * @param windowEntries how many committed entries the Raft library holds before it lets go of them
 * @param cacheBytes how much of the newest entries may stay in memory
 * @param catchUpBytesPerSecond how fast a node fetches checkpoints
 * @param reservedDiskBytes free space below which the log takes no more proposals
 * @param syncIntervalMillis the least time between two syncs of a busy log; a lone writer never waits for it
 * @param trustsDisk the operator's word, in advance, that the disk never goes back, so that a reboot needs no roll call
 */
public record ReplicationSettings(
        long heartbeatMillis,
        long segmentBytes,
        long checkpointLogBytes,
        long logBytesMax,
        int windowEntries,
        long cacheBytes,
        long catchUpBytesPerSecond,
        long reservedDiskBytes,
        long syncIntervalMillis,
        boolean trustsDisk,
        DiskShares diskShares) {
    private static final long MIB = 1 << 20;
    private static final long SYNC_INTERVAL_MILLIS_MAX = 50;

    public static ReplicationSettings defaults() {
        return new ReplicationSettings(
                250, 32 * MIB, 256 * MIB, 2048 * MIB, 1024, 32 * MIB, 128 * MIB, 64 * MIB, 2, false, DiskShares.ALONE);
    }

    /** The default times with sizes so small that a short test meets every kind of checkpoint and truncation. */
    public static ReplicationSettings tiny() {
        return new ReplicationSettings(
                250, 16 << 10, 64 << 10, 256 << 10, 50, 4 << 10, 4 * MIB, 4 << 10, 4, false, DiskShares.ALONE);
    }

    public ReplicationSettings withSyncIntervalMillis(long millis) {
        if (millis < 0 || millis > SYNC_INTERVAL_MILLIS_MAX) {
            throw new IllegalArgumentException(
                    "the sync interval must be from 0 to " + SYNC_INTERVAL_MILLIS_MAX + " ms");
        }
        return with(millis, trustsDisk, diskShares);
    }

    public ReplicationSettings withTrustedDisk() {
        return with(syncIntervalMillis, true, diskShares);
    }

    /** All the loops that get the result share one disk. */
    public ReplicationSettings withSharedDisk() {
        return with(syncIntervalMillis, trustsDisk, DiskShares.amongLoops());
    }

    private ReplicationSettings with(long syncInterval, boolean trusts, DiskShares shares) {
        return new ReplicationSettings(
                heartbeatMillis,
                segmentBytes,
                checkpointLogBytes,
                logBytesMax,
                windowEntries,
                cacheBytes,
                catchUpBytesPerSecond,
                reservedDiskBytes,
                syncInterval,
                trusts,
                shares);
    }

    /** From this size on, a leader has one follower pass an append on to the other. */
    public long forwardBytes() {
        return segmentBytes / 128;
    }

    /** How long a peer may be silent before it counts as gone. */
    public long silenceMillis() {
        return 4 * heartbeatMillis;
    }
}
