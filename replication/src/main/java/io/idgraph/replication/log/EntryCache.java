package io.idgraph.replication.log;

import java.util.ArrayDeque;

/** Bounds the payloads of durable entries that stay in memory, dropping the oldest first. */
final class EntryCache {
    private static final int ENTRIES_MAX = 1 << 16;

    private final long bytesMax;
    private final ArrayDeque<StoredEntry> entries = new ArrayDeque<>();
    private long bytes;

    EntryCache(long bytesMax) {
        this.bytesMax = bytesMax;
    }

    void add(StoredEntry entry) {
        entries.add(entry);
        bytes += entry.length();
        while (!entries.isEmpty()
                && (bytes > bytesMax
                        || entries.size() > ENTRIES_MAX
                        || !entries.getFirst().isCached())) {
            evict(entries.removeFirst());
        }
    }

    void evict(StoredEntry entry) {
        bytes -= entry.evict();
    }
}
