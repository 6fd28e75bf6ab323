package io.idgraph.graph.draft;

import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.ObjectCache;
import java.util.ArrayList;
import java.util.List;

/** Keeps an event's live profiles in the cache, which could not pack them while they are half changed. */
final class Pins {
    private final ObjectCache cache;
    private final List<ObjectCache.Entry> pinned = new ArrayList<>(0);

    Pins(ObjectCache cache) {
        this.cache = cache;
    }

    void add(Slice slice, long handle) {
        ObjectCache.Entry entry = slice.cacheEntryOf(handle);
        if (entry != null) {
            cache.pin(entry);
            pinned.add(entry);
        }
    }

    void clear() {
        while (!pinned.isEmpty()) {
            cache.unpin(pinned.removeLast());
        }
    }

    boolean allowPause() {
        long ownBytes =
                pinned.stream().mapToLong(ObjectCache.Entry::cachedBytes).sum();
        return pinned.isEmpty() || cache.allowsPause(ownBytes);
    }
}
