package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** A reusable list of keys with their values. */
public final class Entries {
    private long[] keys;
    private long[] values;
    private int size;

    public Entries() {
        this(4);
    }

    public Entries(int expected) {
        keys = new long[Math.max(1, expected)];
        values = new long[keys.length];
    }

    public int size() {
        return size;
    }

    public long key(int index) {
        return keys[index];
    }

    public long value(int index) {
        return values[index];
    }

    public void add(long key, long value) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, size * 2);
            values = Arrays.copyOf(values, size * 2);
        }
        keys[size] = key;
        values[size++] = value;
    }

    public void removeKeys(LongPredicate unwanted) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            if (!unwanted.test(keys[i])) {
                keys[kept] = keys[i];
                values[kept++] = values[i];
            }
        }
        size = kept;
    }

    /** Mixes up the entries from this index on, in the same way every time. */
    void shuffleFrom(int first) {
        long state = size;
        for (int i = size - 1; i > first; i--) {
            state = state * 0x5851F42D4C957F2DL + 1;
            int other = first + (int) (((state >>> Integer.SIZE) * (i - first + 1)) >>> Integer.SIZE);
            LongArrays.swap(keys, i, other);
            LongArrays.swap(values, i, other);
        }
    }

    void truncate(int newSize) {
        size = newSize;
    }

    public void clear() {
        size = 0;
    }

    /** Sorts by key, then by value. */
    public void sort() {
        LongArrays.radixSort(keys, values, 0, size);
    }
}
