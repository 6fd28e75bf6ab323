package io.idgraph.cluster.state;

import io.idgraph.graph.slice.PinnedLookups;
import io.idgraph.graph.slice.Slice;
import io.idgraph.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * For a moment after each write set, the lookup table as it was before it.
 *
 * <p>An epoch reaches its slices at different times. If the first showed a profile that the epoch changed, its client
 * would pass that {@code as_of} to all the others, and each lookup there would wait for the delivery. So a lookup that
 * can do without the newest write set does.
 */
final class PriorLookups {
    /** Longer than a delivery takes on a busy cluster. */
    private static final long KEPT_MILLIS = 250;

    /** A backfill's write sets follow each other too closely for this to help. */
    private static final int WRITE_SET_BYTES_MAX = 256 << 10;

    private final Loop loop;
    private final Slice records;
    private @Nullable Kept kept;
    private boolean isAskedFor;

    private record Kept(long epoch, long position, PinnedLookups table, Loop.Timer expiry) {}

    PriorLookups(Loop loop, Slice records) {
        this.loop = loop;
        this.records = records;
    }

    /** Call before the write set is applied. Nothing is kept unless a lookup has come since the last. */
    void keepBefore(WriteSet writeSet, long position) {
        drop();
        if (isAskedFor && writeSet.mutations().remaining() <= WRITE_SET_BYTES_MAX) {
            kept = new Kept(
                    writeSet.afterEpoch(),
                    position,
                    new PinnedLookups(records),
                    loop.schedule(KEPT_MILLIS, this::drop));
        }
        isAskedFor = false;
    }

    @Nullable
    LookupState having(long epoch) {
        isAskedFor = true;
        return kept != null && epoch <= kept.epoch ? new LookupState(kept.table, kept.position) : null;
    }

    private void drop() {
        if (kept != null) {
            kept.expiry.cancel();
            kept.table.close();
            kept = null;
        }
    }
}
