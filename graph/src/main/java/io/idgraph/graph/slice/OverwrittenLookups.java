package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** What a lookup table had under each key before some writes. It no longer changes once its slice has given it out. */
public final class OverwrittenLookups {
    /** A backlog's large epochs must fit, since their deliveries lie furthest apart. A backfill or a move of a range writes more. */
    private static final int KEYS_MAX = 32_768;

    private static final int UNINDEXED_KEYS_MAX = 1_024;

    private final LongArrayList keys;
    private final IntArrayList ends;
    private final ByteWriter buckets;
    private @Nullable Long2IntMap places;

    /** Makes room for a little more than the one before it took. */
    OverwrittenLookups(@Nullable OverwrittenLookups before) {
        int expected = before == null ? 0 : before.keys.size() * 5 / 4;
        keys = new LongArrayList(expected);
        ends = new IntArrayList(expected);
        buckets = new ByteWriter(before == null ? 0 : before.buckets.size() * 5 / 4);
    }

    /** Negative if nothing was written under this key. */
    public int indexOf(long key) {
        return places == null ? keys.indexOf(key) : places.getOrDefault(key, -1);
    }

    /** The entry of this name as it was, or null if there was none. */
    public @Nullable ByteReader entry(int index, byte[] name) {
        int start = index == 0 ? 0 : ends.getInt(index - 1);
        return Bucket.find(new ByteReader(buckets.array(), start, ends.getInt(index) - start), name);
    }

    /** Returns false if it is full, and so of no use. */
    boolean add(long key, ByteWriter bucket) {
        if (keys.size() == UNINDEXED_KEYS_MAX) {
            places = new Long2IntOpenHashMap(keys.elements().length);
            for (int place = 0; place < keys.size(); place++) {
                places.putIfAbsent(keys.getLong(place), place);
            }
        }
        if (places != null) {
            places.putIfAbsent(key, keys.size());
        }
        keys.add(key);
        ends.add(buckets.raw(bucket.array(), 0, bucket.size()).size());
        return keys.size() <= KEYS_MAX;
    }
}
