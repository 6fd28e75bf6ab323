package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;

/** The pairs whose keys have records in a read set. A linked pair has one if it was once retracted. */
final class RecordedPairs {
    private final LongOpenHashSet pairKeys = new LongOpenHashSet(0);
    private final EventKeys eventKeys;
    private boolean isFound;

    RecordedPairs(Keys keys, List<ByteReader> readSet) {
        eventKeys = new EventKeys(keys);
        for (ByteReader part : readSet) {
            for (var mutation = new MutationCursor(part); mutation.next(); ) {
                if (mutation.table() == Table.PAIRS) {
                    pairKeys.add(mutation.key());
                }
            }
        }
    }

    boolean includeOneOf(EventCursor link) {
        isFound = false;
        if (!pairKeys.isEmpty()) {
            eventKeys.forEach(link, (table, key) -> isFound |= table == Table.PAIRS && pairKeys.contains(key));
        }
        return isFound;
    }
}
