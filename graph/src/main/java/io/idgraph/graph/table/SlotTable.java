package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A multimap from hashed 48-bit keys to 46-bit values, in which an entry may occur more than once.
 *
 * <p>The top bits of a key choose its {@link Segment}. A segment grows a page or two at a time and splits in half at
 * 16 pages, so no step copies more than 200 KB and the table is about four fifths full at every size. Segments cover
 * ranges of keys, which is what lets a cursor walk the table while it changes.
 */
public final class SlotTable {
    public static final long ABSENT = -1;
    public static final long VALUE_END = 1L << 46;

    private static final int SPLIT_SLOTS = 16 * 1024;
    private static final int DEEPEST = 20;
    private static final Segment[] NO_SEGMENTS = {};

    private final Memory memory;
    private Segment[] directory = NO_SEGMENTS;
    private int shift = Keys.BITS;
    private long size;
    private long bytes;

    public SlotTable(Memory memory) {
        this.memory = memory;
    }

    public long size() {
        return size;
    }

    public long bytes() {
        return bytes;
    }

    /** One of the key's values, or {@link #ABSENT}. */
    public long get(long key) {
        if (size == 0) {
            return ABSENT;
        }
        Segment segment = segmentOf(key);
        int slot = segment.find(key);
        return slot == Segment.NOT_FOUND ? ABSENT : segment.value(slot);
    }

    /** Replaces the list's content with all the key's values, in no particular order. */
    public void getAll(long key, LongArrayList out) {
        out.clear();
        if (size > 0) {
            Segment segment = segmentOf(key);
            for (int slot = segment.find(key); slot != Segment.NOT_FOUND; slot = segment.next(slot, key)) {
                out.add(segment.value(slot));
            }
        }
    }

    public void add(long key, long value) {
        checkValue(value);
        if (directory.length == 0) {
            directory = new Segment[] {Segment.empty(memory)};
            bytes = directory[0].bytes();
        }
        while (!segmentOf(key).add(key, value)) {
            grow(key);
        }
        size++;
    }

    /** Changes one occurrence of an entry. Returns false if there is none. */
    public boolean replace(long key, long oldValue, long newValue) {
        checkValue(newValue);
        int slot = find(key, oldValue);
        if (slot != Segment.NOT_FOUND) {
            segmentOf(key).set(slot, key, newValue);
        }
        return slot != Segment.NOT_FOUND;
    }

    /** Removes one occurrence of an entry, if there is one. */
    public void remove(long key, long value) {
        int slot = find(key, value);
        if (slot != Segment.NOT_FOUND) {
            Segment segment = segmentOf(key);
            segment.remove(slot);
            size--;
            if (segment.isSparse()) {
                resize(segment, key, 0);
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
        Segment segment = segmentOf(from);
        long width = width(segment);
        long end = Math.min(to, (from & -width) + width);
        int before = out.size();
        if (segment.size() > count) {
            end = Math.min(end, from + Math.max(1, width / segment.size() * count));
        }
        segment.collect(from, end, out);
        // A segment that holds only part of its range has its entries closer together than the estimate.
        while (out.size() - before > 2L * count + 16 && end - from > 1) {
            end = from + (end - from) / 2;
            out.truncate(before);
            segment.collect(from, end, out);
        }
        // Copied in slot order, they would all land at the start of a table that is still small, in one long run.
        out.shuffleFrom(before);
        return end;
    }

    /** Starts to load the places of these keys into the processor's cache. */
    public void touch(long[] keys, int count) {
        if (size > 0) {
            for (int i = 0; i < count; i++) {
                memory.prefetch.add(segmentOf(keys[i]).homeAddress(keys[i]));
            }
            memory.prefetch.load(2);
        }
    }

    public void clear() {
        for (long key = 0; key < Keys.END && directory.length > 0; key += width(segmentOf(key))) {
            segmentOf(key).free(memory);
        }
        directory = NO_SEGMENTS;
        shift = Keys.BITS;
        size = 0;
        bytes = 0;
    }

    private int find(long key, long value) {
        return size == 0 ? Segment.NOT_FOUND : segmentOf(key).find(key, value);
    }

    private Segment segmentOf(long key) {
        return directory[(int) (key >>> shift)];
    }

    private void grow(long key) {
        Segment segment = segmentOf(key);
        if (segment.slots() < SPLIT_SLOTS || segment.depth == DEEPEST) {
            resize(segment, key, segment.slots() + 1);
            return;
        }
        if (segment.depth == Keys.BITS - shift) {
            Segment[] old = directory;
            directory = new Segment[old.length * 2];
            Arrays.setAll(directory, i -> old[i / 2]);
            shift--;
        }
        long half = width(segment) / 2;
        long first = key & -width(segment);
        install(first, segment.copy(memory, segment.depth + 1, first, first + half, 0));
        install(first + half, segment.copy(memory, segment.depth + 1, first + half, first + 2 * half, 0));
        release(segment);
    }

    private void resize(Segment segment, long key, int leastSlots) {
        install(key & -width(segment), segment.copy(memory, segment.depth, 0, Keys.END, leastSlots));
        release(segment);
    }

    private void install(long firstKey, Segment segment) {
        Arrays.fill(directory, (int) (firstKey >>> shift), (int) ((firstKey + width(segment)) >>> shift), segment);
        bytes += segment.bytes();
    }

    private void release(Segment segment) {
        segment.free(memory);
        bytes -= segment.bytes();
    }

    private static long width(Segment segment) {
        return Keys.END >>> segment.depth;
    }

    private static void checkValue(long value) {
        if (value < 0 || value >= VALUE_END) {
            throw new IllegalArgumentException("a table value must fit in 46 bits");
        }
    }
}
