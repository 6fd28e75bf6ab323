package io.idgraph.cluster.shard;

import io.idgraph.graph.profile.Profile;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/**
 * Limits of the data path. No result depends on them.
 *
 * @param eventsKept how many events each shard's log keeps; its changes get 64 bytes for each
 * @param coldHours how long older changes stay in cold files, as far as there is room
 * @param workPerTurn how much a tenant may do before others get the loop, in units of about one repeated link
 * @param epochEventsMax the most events in one epoch of a spread tenant
 * @param chunkBytes the most of a write set or a moving home in one log entry, and of a checkpoint in one chunk;
 *     a step of a range move carries about half this
 * @param heapBytesMax how much of the Java heap tenants may take. Links are refused before giants outgrow it
 * @param localQuestionBytes the largest question of an epoch that a replica on the home's node answers. Larger ones go
 *     to the slice's leader, to spare the home's thread
 * @param busyEpochBytes how many bytes of events must wait before an epoch is drafted while another is under way.
 *     From half as many, other nodes do the drafting
 * @param lowGiantLine above this size a spread tenant's profiles stay at its home, once its epochs have been carrying
 *     larger ones
 * @param copiedProfileSizeMax a spread tenant's profiles of up to this many members are copied into its lookup entries.
 *     With 0 every entry is a pointer, which saves a write for each member when a profile changes, but costs most
 *     lookups a hop: choose that for tenants that are written far more than read. A tenant keeps the size that it was
 *     spread with. See journal/lookup-entries.md
 */
public record ShardSettings(
        long eventsKept,
        int coldHours,
        long workPerTurn,
        int epochEventsMax,
        int chunkBytes,
        long heapBytesMax,
        int localQuestionBytes,
        int busyEpochBytes,
        int lowGiantLine,
        int copiedProfileSizeMax) {
    public ShardSettings {
        if (eventsKept < 1 || workPerTurn < 1 || epochEventsMax < 1 || chunkBytes < 1) {
            throw new IllegalArgumentException("every shard setting must be positive");
        }
        if (copiedProfileSizeMax < 0 || copiedProfileSizeMax > Profile.GIANT_ABOVE) {
            throw new IllegalArgumentException("profiles of 0 to " + Profile.GIANT_ABOVE + " members can be copied");
        }
    }

    public static ShardSettings defaults() {
        return new ShardSettings(1_000_000, 24, 1_000, 30_000, 2 << 20, heapForProfiles(), 16 << 10, 400 << 10, 64, 64);
    }

    /** They live long, so they must also fit the old generation, whose pool alone has a usage threshold. */
    private static long heapForProfiles() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                .mapToLong(old -> old.getUsage().getMax() / 3 * 2)
                .reduce(Runtime.getRuntime().maxMemory() / 2, Math::min);
    }

    /** So small that a short test meets half-run batches, split requests and moves of many steps. */
    public static ShardSettings tiny() {
        return new ShardSettings(1_000_000, 24, 5, 12, 400, Long.MAX_VALUE, 24, 0, 1, 3);
    }

    /** Keeps nothing beyond them. */
    public ShardSettings withEventsKept(long events) {
        return withHistory(events, 0);
    }

    public ShardSettings withHistory(long events, int hours) {
        return new ShardSettings(
                events,
                hours,
                workPerTurn,
                epochEventsMax,
                chunkBytes,
                heapBytesMax,
                localQuestionBytes,
                busyEpochBytes,
                lowGiantLine,
                copiedProfileSizeMax);
    }

    public ShardSettings withCopiedProfileSizeMax(int members) {
        return new ShardSettings(
                eventsKept,
                coldHours,
                workPerTurn,
                epochEventsMax,
                chunkBytes,
                heapBytesMax,
                localQuestionBytes,
                busyEpochBytes,
                lowGiantLine,
                members);
    }

    public ShardSettings withLocalQuestionBytes(int bytes) {
        return new ShardSettings(
                eventsKept,
                coldHours,
                workPerTurn,
                epochEventsMax,
                chunkBytes,
                heapBytesMax,
                bytes,
                busyEpochBytes,
                lowGiantLine,
                copiedProfileSizeMax);
    }
}
