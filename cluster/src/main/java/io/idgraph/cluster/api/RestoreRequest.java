package io.idgraph.cluster.api;

import org.jspecify.annotations.Nullable;

/**
 * What to restore from an archive.
 *
 * @param tenant null for all
 * @param to the last position wanted, or {@link #END}
 * @param as the name that the copy gets, if not its own
 * @param partitions how many shards it gets, or 0 for as many as its policy and its size need
 * @param cluster whose tenants are meant, as the archive numbers them, or 0 for the latest
 */
public record RestoreRequest(
        String url,
        @Nullable String tenant,
        long to,
        @Nullable String as,
        int partitions,
        long cluster) {
    public static final long END = Long.MAX_VALUE;

    public static RestoreRequest ofAll(String url) {
        return new RestoreRequest(url, null, END, null, 0, 0);
    }
}
