package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** What a lookup table had under each key before some writes. It no longer changes once its slice has given it out. */
public final class OverwrittenLookups {
    /** Beyond this a search would take too long. A backfill or a move of a range writes more. */
    private static final int KEYS_MAX = 2_048;

    private final LongArrayList keys;
    private final IntArrayList ends;
    private final ByteWriter buckets;

    /** Makes room for a little more than the one before it took. */
    OverwrittenLookups(@Nullable OverwrittenLookups before) {
        int expected = before == null ? 0 : before.keys.size() * 5 / 4;
        keys = new LongArrayList(expected);
        ends = new IntArrayList(expected);
        buckets = new ByteWriter(before == null ? 0 : before.buckets.size() * 5 / 4);
    }

    /** Negative if nothing was written under this key. */
    public int indexOf(long key) {
        return keys.indexOf(key);
    }

    /** The entry of this name as it was, or null if there was none. */
    public @Nullable ByteReader entry(int index, byte[] name) {
        int start = index == 0 ? 0 : ends.getInt(index - 1);
        return Bucket.find(new ByteReader(buckets.array(), start, ends.getInt(index) - start), name);
    }

    /** Returns false if it is full, and so of no use. */
    boolean add(long key, ByteWriter bucket) {
        keys.add(key);
        ends.add(buckets.raw(bucket.array(), 0, bucket.size()).size());
        return keys.size() <= KEYS_MAX;
    }
}
