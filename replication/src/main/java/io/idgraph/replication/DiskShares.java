package io.idgraph.replication;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Divides a disk's free space among the logs that are on it. */
public interface DiskShares {
    /** For a disk with one log. */
    DiskShares ALONE = (_, claim, freeBytes) -> freeBytes + claim.draftBytes();

    /**
     * What one log tells the others.
     *
     * @param weight its part of the free space follows this
     * @param draftBytes of checkpoints that are being written. They count as free, since the logs have left room for them.
     *     Otherwise each would make the next one due
     */
    record Claim(long weight, long draftBytes) {}

    /** The free bytes that this loop's log may plan with. */
    long shareOf(String loop, Claim claim, long freeBytes);

    /** For all of one node's loops, each on its own thread. */
    static DiskShares amongLoops() {
        Map<String, Claim> claims = new ConcurrentHashMap<>();
        return (loop, own, freeBytes) -> {
            claims.put(loop, own);
            double weight = 0;
            long shared = freeBytes;
            for (Claim claim : claims.values()) {
                weight += (double) claim.weight();
                shared += claim.draftBytes();
            }
            return (long) (own.weight() / weight * shared);
        };
    }
}
