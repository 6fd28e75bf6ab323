package io.idgraph.connectors.file;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a check has noted of the keys that rank lowest. A key that is kept in the end was kept from its first row on, so
 * the order of the rows changes nothing. Ranks have hashes in them, and of two keys
 * with the same one only the first is kept.
 */
final class Sample<V> {
    private record Entry<V>(String key, V notes) {}

    private final int keysMax;
    private final Supplier<V> blank;
    private final Long2ObjectMap<Entry<V>> kept = new Long2ObjectOpenHashMap<>();

    /** The ranks, negated so that the highest comes first. */
    private final LongHeapPriorityQueue ranks = new LongHeapPriorityQueue();

    private long highestRank = Long.MAX_VALUE;
    private boolean isPartial;

    Sample(int keysMax, Supplier<V> blank) {
        this.blank = blank;
        this.keysMax = keysMax;
    }

    /** Null if the key is not kept. A key must always come with the same rank, which is never negative. */
    @Nullable
    V of(String key, long rank) {
        if (rank > highestRank) {
            isPartial = true;
            return null;
        }
        Entry<V> entry = kept.get(rank);
        if (entry == null) {
            entry = new Entry<>(key, blank.get());
            admit(rank, entry);
        }
        return entry.key.equals(key) ? entry.notes : null;
    }

    /** A new map. */
    Map<String, V> kept() {
        Map<String, V> byKey = HashMap.newHashMap(kept.size());
        kept.values().forEach(entry -> byKey.put(entry.key, entry.notes));
        return byKey;
    }

    Stream<Map.Entry<String, V>> entries() {
        return kept.values().stream().map(entry -> Map.entry(entry.key, entry.notes));
    }

    boolean isPartial() {
        return isPartial;
    }

    private void admit(long rank, Entry<V> entry) {
        if (kept.size() == keysMax) {
            isPartial = true;
            kept.remove(-ranks.dequeueLong());
        }
        kept.put(rank, entry);
        ranks.enqueue(-rank);
        highestRank = kept.size() == keysMax ? -ranks.firstLong() : Long.MAX_VALUE;
    }
}
