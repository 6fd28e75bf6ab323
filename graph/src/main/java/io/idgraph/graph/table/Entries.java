package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** A reusable list of keys with their values. */
public final class Entries {
    private long[] keys = new long[4];
    private long[] values = new long[4];
    private int size;

    public int size() {
        return size;
    }

    public long key(int index) {
        return keys[index];
    }

    public long value(int index) {
        return values[index];
    }

    /** Copies as many keys from this index on as fit, and returns their number. */
    public int copyKeys(int first, long[] into) {
        int count = Math.min(into.length, size - first);
        System.arraycopy(keys, first, into, 0, count);
        return count;
    }

    public void add(long key, long value) {
        reserve(1);
        keys[size] = key;
        values[size++] = value;
    }

    public void set(int index, long key, long value) {
        keys[index] = key;
        values[index] = value;
    }

    void reserve(int more) {
        if (size + more > keys.length) {
            keys = Arrays.copyOf(keys, Math.max(size + more, size * 2));
            values = Arrays.copyOf(values, keys.length);
        }
    }

    /** Adds without a branch, into room that has been reserved. */
    void addIfNegative(long condition, long key, long value) {
        keys[size] = key;
        values[size] = value;
        size += (int) (condition >>> (Long.SIZE - 1));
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

    public void truncate(int newSize) {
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
