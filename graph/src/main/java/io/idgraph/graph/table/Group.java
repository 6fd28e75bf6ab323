package io.idgraph.graph.table;

/**
 * Up to five entries of a {@link SlotTable} in one cache line, searched without a branch.
 *
 * <pre>
 * 5 longs  each entry's key, then the top 16 bits of its value
 * 5 ints   the rest of each value
 * 1 int    a byte for the number of entries, then four counts of entries that found the group full and went on
 * </pre>
 *
 * A key's lowest bits choose its count, so most searches stop here even after an overflow. A count that reaches its
 * limit stays there. An entry is known by its <i>place</i>: the group's address plus its index.
 */
final class Group {
    static final int BYTES = Native.CACHE_LINE_BYTES;
    static final int ENTRIES = 5;

    private static final int TAILS_AT = ENTRIES * Long.BYTES;
    private static final int HEADER_AT = TAILS_AT + ENTRIES * Integer.BYTES;
    private static final int KEY_SHIFT = Long.SIZE - Keys.BITS;
    private static final int SIZE_MASK = 0xFF;
    private static final int OVERFLOW_BITS = 6;
    private static final int MOST_OVERFLOWS = (1 << OVERFLOW_BITS) - 1;

    private Group() {}

    static void clear(long group) {
        Native.putInt(group + HEADER_AT, 0);
    }

    static int size(long group) {
        return header(group) & SIZE_MASK;
    }

    /** A bit for each entry with this key. */
    static int matches(long group, long key) {
        int found = match(group, 0, key)
                | match(group, 1, key)
                | match(group, 2, key)
                | match(group, 3, key)
                | match(group, 4, key);
        return found & ((1 << size(group)) - 1);
    }

    /** Whether an entry with this key may have gone on to the next group. */
    static boolean overflowed(long group, long key) {
        return overflows(header(group), key) != 0;
    }

    static void countOverflow(long group, long key, int change) {
        int header = header(group);
        if (overflows(header, key) != MOST_OVERFLOWS) {
            Native.putInt(group + HEADER_AT, header + (change << overflowShift(key)));
        }
    }

    /** Returns false if the group is full. */
    static boolean add(long group, long key, long value) {
        int header = header(group);
        int size = header & SIZE_MASK;
        if (size == ENTRIES) {
            return false;
        }
        set(group + size, key, value);
        Native.putInt(group + HEADER_AT, header + 1);
        return true;
    }

    static void remove(long place) {
        long group = of(place);
        long last = group + size(group) - 1;
        set(place, key(last), value(last));
        Native.putInt(group + HEADER_AT, header(group) - 1);
    }

    static long of(long place) {
        return place & -BYTES;
    }

    static long key(long place) {
        return Native.getLong(headAt(place)) >>> KEY_SHIFT;
    }

    static long value(long place) {
        long top = Native.getLong(headAt(place)) & ((1L << KEY_SHIFT) - 1);
        return top << Integer.SIZE | Integer.toUnsignedLong(Native.getInt(tailAt(place)));
    }

    static void set(long place, long key, long value) {
        Native.putLong(headAt(place), key << KEY_SHIFT | value >>> Integer.SIZE);
        Native.putInt(tailAt(place), (int) value);
    }

    /** Only a difference of zero turns negative when one is taken from it. */
    private static int match(long group, int index, long key) {
        long difference = (Native.getLong(group + (long) index * Long.BYTES) >>> KEY_SHIFT) ^ key;
        return (int) ((difference - 1) >>> (Long.SIZE - 1)) << index;
    }

    private static int header(long group) {
        return Native.getInt(group + HEADER_AT);
    }

    private static int overflows(int header, long key) {
        return (header >>> overflowShift(key)) & MOST_OVERFLOWS;
    }

    private static int overflowShift(long key) {
        return Byte.SIZE + ((int) key & 3) * OVERFLOW_BITS;
    }

    private static long headAt(long place) {
        return of(place) + (place & (BYTES - 1)) * Long.BYTES;
    }

    private static long tailAt(long place) {
        return of(place) + TAILS_AT + (place & (BYTES - 1)) * Integer.BYTES;
    }
}
