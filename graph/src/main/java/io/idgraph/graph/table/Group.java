package io.idgraph.graph.table;

/**
 * Up to five entries of a {@link SlotTable} in one cache line. One word tells which of them may have a key.
 *
 * <pre>
 * 1 long       a tag for each entry, which is its key's lowest byte; 3 bits for the number of entries; and four counts
 *              of entries that found the group full and went on
 * 5 longs      the rest of each key, then the low 24 bits of its value
 * 5 x 3 bytes  the rest of each value
 * </pre>
 *
 * A key's lowest bits choose its count, so most searches stop here even after an overflow. A count that reaches its
 * limit stays there. An entry is known by its <i>place</i>: the group's address plus its index.
 */
final class Group {
    static final int BYTES = Native.CACHE_LINE_BYTES;
    static final int ENTRIES = 5;

    private static final int HEADS_AT = Long.BYTES;
    private static final int TAILS_AT = HEADS_AT + ENTRIES * Long.BYTES;
    private static final int TAIL_BYTES = 3;
    private static final int PART_BITS = TAIL_BYTES * Byte.SIZE;
    private static final int PART_MASK = (1 << PART_BITS) - 1;

    private static final long EACH_TAG = 0x01_01_01_01_01L;
    private static final long LOW_BITS = 0x7F * EACH_TAG;
    private static final long TOP_BITS = 0x80 * EACH_TAG;
    private static final int SIZE_SHIFT = ENTRIES * Byte.SIZE;
    private static final int SIZE_BITS = 3;
    private static final int OVERFLOW_BITS = 5;
    private static final int OVERFLOWS_MAX = (1 << OVERFLOW_BITS) - 1;

    private Group() {}

    static void clear(long group) {
        Native.putLong(group, 0);
    }

    /** The group's first word, which is all that a search needs to begin with. */
    static long header(long group) {
        return Native.getLong(group);
    }

    static int size(long header) {
        return (int) (header >>> SIZE_SHIFT) & ((1 << SIZE_BITS) - 1);
    }

    /** A bit for each entry that has this key's tag. {@link #firstOf} gives the lowest one's index. */
    static long tagged(long header, long key) {
        long differences = header ^ ((key & 0xFF) * EACH_TAG);
        long unequal = ((differences & LOW_BITS) + LOW_BITS) | differences;
        return ~unequal & TOP_BITS & ((1L << (size(header) * Byte.SIZE)) - 1);
    }

    static int firstOf(long tagged) {
        return Long.numberOfTrailingZeros(tagged) >>> 3;
    }

    /** For an entry that is {@link #tagged}. */
    static boolean hasKey(long place, long key) {
        return Native.getLong(headAt(place)) >>> PART_BITS == key >>> Byte.SIZE;
    }

    /**
     * A bit for each entry whose key, but for its tag, is in this range. A scan passes each group many times, so this
     * reads one word an entry and does not branch.
     */
    static int near(long group, long from, long to) {
        long below = (from >>> Byte.SIZE) - 1;
        long above = ((to - 1) >> Byte.SIZE) + 1;
        int found = 0;
        for (int i = 0; i < ENTRIES; i++) {
            long rest = Native.getLong(group + HEADS_AT + (long) i * Long.BYTES) >>> PART_BITS;
            found |= (int) (((below - rest) & (rest - above)) >>> (Long.SIZE - 1)) << i;
        }
        return found & ((1 << size(header(group))) - 1);
    }

    /** Whether an entry with this key may have gone on to the next group. */
    static boolean overflowed(long header, long key) {
        return overflows(header, key) != 0;
    }

    static void countOverflow(long group, long key, long change) {
        long header = header(group);
        if (overflows(header, key) != OVERFLOWS_MAX) {
            Native.putLong(group, header + (change << overflowShift(key)));
        }
    }

    /** Returns false if the group is full. */
    static boolean add(long group, long key, long value) {
        long header = header(group);
        int size = size(header);
        if (size == ENTRIES) {
            return false;
        }
        Native.putLong(group, withTag(header, size, key) + (1L << SIZE_SHIFT));
        set(group + size, key, value);
        return true;
    }

    static void remove(long place) {
        long group = of(place);
        long header = header(group);
        long last = group + size(header) - 1;
        long key = key(last);
        set(place, key, value(last));
        Native.putLong(group, withTag(header, index(place), key) - (1L << SIZE_SHIFT));
    }

    static long of(long place) {
        return place & -BYTES;
    }

    static long key(long place) {
        long tag = (header(of(place)) >>> (index(place) * Byte.SIZE)) & 0xFF;
        return Native.getLong(headAt(place)) >>> PART_BITS << Byte.SIZE | tag;
    }

    static long value(long place) {
        long high = Native.getInt(tailAt(place)) & PART_MASK;
        return high << PART_BITS | (Native.getLong(headAt(place)) & PART_MASK);
    }

    /** The key must have the entry's tag. */
    static void set(long place, long key, long value) {
        Native.putLong(headAt(place), key >>> Byte.SIZE << PART_BITS | (value & PART_MASK));
        long tail = tailAt(place);
        Native.putShort(tail, (short) (value >>> PART_BITS));
        Native.putByte(tail + Short.BYTES, (byte) (value >>> (PART_BITS + Short.SIZE)));
    }

    private static long withTag(long header, int index, long key) {
        int shift = index * Byte.SIZE;
        return (header & ~(0xFFL << shift)) | (key & 0xFF) << shift;
    }

    private static int overflows(long header, long key) {
        return (int) (header >>> overflowShift(key)) & OVERFLOWS_MAX;
    }

    private static int overflowShift(long key) {
        return SIZE_SHIFT + SIZE_BITS + ((int) key & 3) * OVERFLOW_BITS;
    }

    private static int index(long place) {
        return (int) place & (BYTES - 1);
    }

    private static long headAt(long place) {
        return of(place) + HEADS_AT + (long) index(place) * Long.BYTES;
    }

    private static long tailAt(long place) {
        return of(place) + TAILS_AT + (long) index(place) * TAIL_BYTES;
    }
}
