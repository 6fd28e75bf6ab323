package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * A multimap from hashed 48-bit keys to 46-bit values, in which an entry may occur more than once.
 *
 * <p>The top bits of a key choose its {@link TableSegment}. A segment grows by a third at a time and splits in half at
 * about 16 pages, so no step copies more than some 300 KB, and the table is equally full at every size. Segments cover
 * ranges of keys, which is what lets a cursor walk the table while it changes.
 */
public final class SlotTable {
    public static final long ABSENT = -1;
    public static final long VALUE_END = 1L << 46;

    private static final int SPLIT_ENTRIES = 14_000;
    private static final int DEEPEST = 20;
    private static final TableSegment[] NO_SEGMENTS = {};

    private final Memory memory;
    private final SequenceLock lock;
    private TableSegment[] directory = NO_SEGMENTS;
    private int shift = Keys.BITS;
    private long size;
    private long bytes;

    public SlotTable(Memory memory) {
        this(memory, memory.unshared);
    }

    public SlotTable(Memory memory, SequenceLock lock) {
        this.memory = memory;
        this.lock = lock;
    }

    public long size() {
        return size;
    }

    public long bytes() {
        return bytes;
    }

    /** One of the key's values, or {@link #ABSENT}. */
    public long get(long key) {
        long place = find(key, TableSegment.ANY_VALUE);
        return place == TableSegment.NOT_FOUND ? ABSENT : Group.value(place);
    }

    /** Replaces the list's content with all the key's values, in no particular order. */
    public void getAll(long key, LongArrayList out) {
        out.clear();
        if (size > 0) {
            segmentOf(key).addValuesTo(out, key);
        }
    }

    /** {@link #getAll} for any thread. If it returns false, the table has changed and the values may be anything. */
    public boolean getAllShared(long key, LongArrayList out, SharedRead read) {
        out.clear();
        // The shift is worked out from the directory, since the two fields change apart.
        TableSegment[] segments = directory;
        TableSegment segment = segments.length == 0
                ? null
                : segments[(int) (key >>> (Keys.BITS - Integer.numberOfTrailingZeros(segments.length)))];
        try {
            if (segment != null) {
                segment.addValuesTo(out, key);
            }
        } finally {
            Reference.reachabilityFence(memory);
        }
        return read.holds(lock);
    }

    public void add(long key, long value) {
        checkValue(value);
        lock.beforeWrite();
        open();
        if (!segmentOf(key).hasRoomFor(1)) {
            grow(key);
        }
        segmentOf(key).add(key, value);
        size++;
    }

    /** Makes room at once for this many more entries, spread evenly from {@code from} up to {@code to}. */
    public void expect(long from, long to, int count) {
        lock.beforeWrite();
        open();
        double density = (double) count / (to - from);
        for (long key = from; key < to; ) {
            TableSegment segment = segmentOf(key);
            long end = Math.min(to, (key & -width(segment)) + width(segment));
            int more = (int) (density * (end - key));
            boolean tooWide = Math.max(density * width(segment), segment.size() + more) > SPLIT_ENTRIES * 1.25;
            if (tooWide && segment.depth < DEEPEST) {
                rebuild(segment, key, segment.depth + 1, 0);
            } else {
                if (!segment.hasRoomFor(more)) {
                    rebuild(segment, key, segment.depth, more);
                }
                key = end;
            }
        }
    }

    /** Changes one occurrence of an entry. Returns false if there is none. */
    public boolean replace(long key, long oldValue, long newValue) {
        checkValue(newValue);
        long place = find(key, oldValue);
        if (place != TableSegment.NOT_FOUND) {
            lock.beforeWrite();
            Group.set(place, key, newValue);
        }
        return place != TableSegment.NOT_FOUND;
    }

    /** Removes one occurrence of an entry, if there is one. */
    public void remove(long key, long value) {
        long place = find(key, value);
        if (place != TableSegment.NOT_FOUND) {
            TableSegment segment = segmentOf(key);
            lock.beforeWrite();
            segment.remove(place);
            size--;
            if (segment.isSparse()) {
                rebuild(segment, key, segment.depth, 0);
            }
        }
    }

    /**
     * Adds to the list, in no particular order, every entry whose key is at least {@code from} and below the returned
     * key. That is at most {@code to}, and is chosen to give no more than about {@code count} entries.
     */
    public long collect(long from, long to, int count, Entries out) {
        if (size == 0 || from >= to) {
            return to;
        }
        TableSegment segment = segmentOf(from);
        long width = width(segment);
        long limit = Math.min(to, (from & -width) + width);
        long end = limit;
        int before = out.size();
        if (segment.size() > count) {
            end = Math.min(end, from + Math.max(1, width / segment.size() * count));
        }
        long next = segment.collect(from, end, out);
        // A segment that holds only part of its range has its entries closer together than the estimate.
        while (out.size() - before > 2L * count + 16 && end - from > 1) {
            end = from + (end - from) / 2;
            out.truncate(before);
            next = segment.collect(from, end, out);
        }
        // Copied in slot order, they would all land at the start of a table that is still small, in one long run.
        out.shuffleFrom(before);
        // Each call reads the whole segment, so a range without keys must be crossed at once.
        return Math.min(limit, next);
    }

    /** Like {@link #collect}, for all the rest of the key's segment. */
    long collectSegment(long from, long to, Entries out) {
        if (size == 0) {
            return to;
        }
        TableSegment segment = segmentOf(from);
        long end = Math.min(to, (from & -width(segment)) + width(segment));
        out.reserve(segment.size() + Group.ENTRIES);
        segment.collect(from, end, out);
        return end;
    }

    /** Like {@link #get} for each key, but waits for all their cache misses at once. */
    public void get(long[] keys, int count, long[] values) {
        if (size == 0) {
            Arrays.fill(values, 0, count, ABSENT);
            return;
        }
        long[] groups = loadHomes(keys, count);
        for (int i = 0; i < count; i++) {
            values[i] = getFrom(groups[i], keys[i]);
        }
    }

    /** Like {@link #get}, given the key's {@link #homeAddress}. */
    long getFrom(long home, long key) {
        long header = Group.header(home);
        long tagged = Group.tagged(header, key);
        long place = home + Group.firstOf(tagged);
        if (tagged != 0 && Group.hasKey(place, key)) {
            return Group.value(place);
        }
        return tagged != 0 || Group.overflowed(header, key) ? get(key) : ABSENT;
    }

    /** Starts to load the places of these keys into the processor's cache. */
    public void touch(long[] keys, int count) {
        if (size > 0) {
            loadHomes(keys, count);
        }
    }

    int prefetchSegment(long key) {
        return size == 0 ? 0 : segmentOf(key).depth;
    }

    /** Where a search for the key begins, or 0 if the table is empty. */
    long homeAddress(long key) {
        return size == 0 ? 0 : segmentOf(key).homeAddress(key);
    }

    private long[] loadHomes(long[] keys, int count) {
        long[] homes = memory.prefetch.addresses;
        for (int i = 0; i < count; i++) {
            homes[i] = segmentOf(keys[i]).homeAddress(keys[i]);
        }
        memory.prefetch.loadTwoLines(count);
        return homes;
    }

    public void clear() {
        lock.beforeWrite();
        for (long key = 0; key < Keys.END && directory.length > 0; key += width(segmentOf(key))) {
            segmentOf(key).free(memory);
        }
        directory = NO_SEGMENTS;
        shift = Keys.BITS;
        size = 0;
        bytes = 0;
    }

    private long find(long key, long value) {
        return size == 0 ? TableSegment.NOT_FOUND : segmentOf(key).find(key, value);
    }

    private TableSegment segmentOf(long key) {
        return directory[(int) (key >>> shift)];
    }

    private void open() {
        if (directory.length == 0) {
            directory = new TableSegment[] {new TableSegment(memory, 0, 0)};
            bytes = directory[0].bytes();
        }
    }

    private void grow(long key) {
        TableSegment segment = segmentOf(key);
        boolean splits = segment.size() >= SPLIT_ENTRIES && segment.depth < DEEPEST;
        rebuild(segment, key, splits ? segment.depth + 1 : segment.depth, 0);
    }

    /** Replaces a segment by one or two of this depth, with room for its entries and some more. */
    private void rebuild(TableSegment old, long anyKey, int depth, int more) {
        if (depth > Keys.BITS - shift) {
            TableSegment[] shallower = directory;
            directory = new TableSegment[shallower.length * 2];
            Arrays.setAll(directory, i -> shallower[i / 2]);
            shift--;
        }
        long start = anyKey & -width(old);
        long half = width(old) / 2;
        int upperSize = depth == old.depth ? 0 : old.countWith(half);
        TableSegment lower = place(start, new TableSegment(memory, depth, old.size() - upperSize + more));
        TableSegment upper =
                depth == old.depth ? lower : place(start + half, new TableSegment(memory, depth, upperSize + more));
        old.copyTo(lower, upper, half);
        old.free(memory);
        bytes -= old.bytes();
    }

    private TableSegment place(long firstKey, TableSegment segment) {
        Arrays.fill(directory, (int) (firstKey >>> shift), (int) ((firstKey + width(segment)) >>> shift), segment);
        bytes += segment.bytes();
        return segment;
    }

    private static long width(TableSegment segment) {
        return Keys.END >>> segment.depth;
    }

    public static boolean isValue(long value) {
        return value >= 0 && value < VALUE_END;
    }

    private static void checkValue(long value) {
        if (!isValue(value)) {
            throw new IllegalArgumentException("a table value must fit in 46 bits");
        }
    }
}
