package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.SlicePrefetch;

/**
 * A {@link LookAhead} across tenants. A batch of two events has no cache misses to overlap, but twenty such batches
 * have. It never changes a result.
 */
public final class BatchPrefetch {
    /** A longer batch overlaps its own misses. */
    static final int EVENTS_MAX = 8;

    private final SlicePrefetch slices = new SlicePrefetch();
    private final Scouted next = new Scouted();

    public void add(Slice slice, EventBatch batch) {
        if (batch.count() <= EVENTS_MAX) {
            for (batch.start(next.event, 0); next.event.next(); ) {
                slices.add(slice, next.hashLead(slice.keys()));
            }
        }
    }

    public void load() {
        slices.load();
    }
}
