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

    private final LongArrayList keys = new LongArrayList(0);
    private final IntArrayList ends = new IntArrayList(0);
    private final ByteWriter buckets = new ByteWriter(0);

    OverwrittenLookups() {}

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
    boolean add(long key, ByteReader bucket) {
        keys.add(key);
        ends.add(buckets.raw(bucket.array(), bucket.position(), bucket.remaining())
                .size());
        return keys.size() <= KEYS_MAX;
    }
}
