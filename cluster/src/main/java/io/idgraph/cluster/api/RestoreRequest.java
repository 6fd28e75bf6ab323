package io.idgraph.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * What to restore from an archive.
 *
 * @param tenant null for all
 * @param to the last position wanted, or {@link #END}
 * @param from the snapshot is one at or before this position, or {@link #END} for the newest that serves
 * @param as the name that the copy gets, if not its own
 * @param partitions how many shards it gets, or 0 for as many as its policy and its size need
 * @param cluster whose tenants are meant, as the archive numbers them, or 0 for the latest
 * @param keepsKeys whether to take keys from an archive that its cluster has left, and that may lack revocations
 * @param acceptsLoss whether a tenant whose log has a flaw comes back up to that
 * @param acceptsLostErasures whether it comes back even with people whose erasure can no longer be read
 */
public record RestoreRequest(
        String url,
        @Nullable String tenant,
        long to,
        long from,
        @Nullable String as,
        int partitions,
        long cluster,
        boolean keepsKeys,
        boolean acceptsLoss,
        boolean acceptsLostErasures) {
    public static final long END = Long.MAX_VALUE;

    public RestoreRequest {
        acceptsLoss |= acceptsLostErasures;
    }

    public RestoreRequest(
            String url,
            @Nullable String tenant,
            long to,
            long from,
            @Nullable String as,
            int partitions,
            long cluster,
            boolean keepsKeys,
            boolean acceptsLoss) {
        this(url, tenant, to, from, as, partitions, cluster, keepsKeys, acceptsLoss, false);
    }

    public RestoreRequest acceptingLostErasures() {
        return new RestoreRequest(url, tenant, to, from, as, partitions, cluster, keepsKeys, true, true);
    }

    public static RestoreRequest ofAll(String url) {
        return new RestoreRequest(url, null, END, END, null, 0, 0, false, false);
    }

    public static RestoreRequest ofOne(String url, String tenant, long to, @Nullable String as, int partitions) {
        return new RestoreRequest(url, tenant, to, END, as, partitions, 0, false, false);
    }
}
