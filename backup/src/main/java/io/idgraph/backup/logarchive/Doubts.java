package io.idgraph.backup.logarchive;

import org.jspecify.annotations.Nullable;

/**
 * What a folder shows of a tenant besides its run.
 *
 * @param lastRemoval the position of its newest removals, by the folder's extent
 * @param lostRemovals why some may be lost although no chain or extent shows that
 * @param otherHistory why the run may be another history's, or lack the end of the one that is wanted
 * @param needsChoice whether choosing a history would end that doubt
 */
public record Doubts(
        long lastRemoval,
        @Nullable String lostRemovals,
        @Nullable String otherHistory,
        boolean needsChoice) {
    static final Doubts NONE = new Doubts(0, null, null, false);
}
