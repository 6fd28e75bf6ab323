package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The few things with the highest counts. Listed counts are exact. But something pushed off the list comes back only
 * when its own count next changes, or by a {@link TopListRefill}, so the list keeps more entries than it shows.
 */
public final class TopList {
    /** One thing, told from others by its key, with an identifier to show for it. */
    public record Entry(long key, long count, Identifier identifier) {
        public static Entry read(ByteReader in) {
            return new Entry(in.varint(), in.varint(), Identifier.read(in));
        }

        public void writeTo(ByteWriter out) {
            out.varint(key).varint(count).raw(identifier.packed());
        }
    }

    private static final int KEPT = 64;
    private static final int SHOWN = 20;
    private static final int LOWEST_COUNT = 2;
    private static final int ROW_LONGS = 2;
    private static final int OFFSET_BITS = 20;
    private static final long[] NO_LONGS = {};

    private static final byte[] NO_BYTES = {};

    /**
     * For each a key, and a count above its identifier's offset. Highest count first; of equal counts, the one that got there
     * first. Each further array would cost a new link a cache miss.
     */
    private long[] rows = NO_LONGS;

    private int size;

    /** End to end, among some that are no longer listed. As objects they would outlive young collections, and then die. */
    private byte[] identifiers = NO_BYTES;

    private int identifierBytes;

    private long floor = LOWEST_COUNT;

    /** Nothing unlisted has a count above both this and the floor. */
    private long highestUnlisted;

    public List<Entry> all() {
        return first(size);
    }

    public List<Entry> highest() {
        return first(Math.min(SHOWN, size));
    }

    /** Whether something that is not listed would be with this count. A listed count that rises always passes. */
    public boolean admits(long count) {
        return count >= floor;
    }

    long bytes() {
        return (long) Long.BYTES * rows.length + identifiers.length;
    }

    long prefetch() {
        return floor;
    }

    /** A listed count may only rise; to lower one, remove it first. */
    public void put(Entry entry) {
        put(entry.key, entry.count, entry.identifier.packed(), 0);
    }

    /** The same with a packed identifier. */
    public void put(long key, long count, byte[] array, int offset) {
        int kept = keep(array, offset);
        int from = placeOf(key);
        if (from < 0) {
            from = size++;
            makeRoom();
        }
        int to = from;
        while (to > 0 && countAt(to - 1) < count) {
            to--;
        }
        shift(to, to + 1, from - to);
        set(to, key, count, kept);
        size = Math.min(size, KEPT);
        updateFloor();
    }

    /** Shows another identifier for something, if it is listed. */
    public void rename(long key, Identifier identifier) {
        int place = placeOf(key);
        if (place >= 0) {
            int kept = keep(identifier.packed(), 0);
            setOffset(place, kept);
        }
    }

    /** Takes something off the list if it is there. Its count, or a higher one, spares most calls the search. */
    public void remove(long key, long count) {
        int place = count + 1 >= floor ? placeOf(key) : -1;
        if (place >= 0) {
            highestUnlisted = Math.max(highestUnlisted, size < KEPT ? 0 : floor - 1);
            shift(place + 1, place, size - place - 1);
            size--;
            updateFloor();
        }
    }

    /** Whether something that is not listed may belong among the {@link #highest}. */
    boolean mayLackAny() {
        return highestUnlisted > (size < SHOWN ? 0 : countAt(SHOWN - 1));
    }

    long highestUnlisted() {
        return highestUnlisted;
    }

    void setHighestUnlisted(long count) {
        highestUnlisted = count;
    }

    void writeTo(ByteWriter out) {
        out.list(all(), Entry::writeTo);
    }

    void restore(ByteReader in) {
        for (Entry entry : in.list(Entry::read)) {
            int kept = keep(entry.identifier.packed(), 0);
            size++;
            makeRoom();
            set(size - 1, entry.key, entry.count, kept);
        }
        updateFloor();
    }

    private List<Entry> first(int count) {
        return IntStream.range(0, count)
                .mapToObj(place -> new Entry(keyAt(place), countAt(place), Identifier.at(identifiers, offsetAt(place))))
                .toList();
    }

    private void makeRoom() {
        if (ROW_LONGS * size > rows.length) {
            rows = Arrays.copyOf(rows, ROW_LONGS * Math.max(size, Math.min(2 * size, KEPT + 1)));
        }
    }

    private void set(int place, long key, long count, int offset) {
        rows[ROW_LONGS * place] = key;
        rows[ROW_LONGS * place + 1] = count << OFFSET_BITS | offset;
    }

    private void setOffset(int place, int offset) {
        set(place, keyAt(place), countAt(place), offset);
    }

    private long keyAt(int place) {
        return rows[ROW_LONGS * place];
    }

    private long countAt(int place) {
        return rows[ROW_LONGS * place + 1] >> OFFSET_BITS;
    }

    private int offsetAt(int place) {
        return (int) rows[ROW_LONGS * place + 1] & ((1 << OFFSET_BITS) - 1);
    }

    /** Returns where the identifier is kept. The others may move. */
    private int keep(byte[] array, int offset) {
        int length = PackedIdentifier.length(array, offset);
        if (identifierBytes + length > identifiers.length) {
            compact(length);
        }
        System.arraycopy(array, offset, identifiers, identifierBytes, length);
        identifierBytes += length;
        return identifierBytes - length;
    }

    private void compact(int moreBytes) {
        var listed = new ByteWriter(identifierBytes);
        for (int place = 0; place < size; place++) {
            int offset = offsetAt(place);
            setOffset(place, listed.size());
            listed.raw(identifiers, offset, PackedIdentifier.length(identifiers, offset));
        }
        identifierBytes = listed.size();
        int needed = identifierBytes + moreBytes;
        if (needed + needed / 4 > identifiers.length) {
            identifiers = new byte[2 * needed];
        }
        System.arraycopy(listed.array(), 0, identifiers, 0, identifierBytes);
    }

    private void shift(int from, int to, int length) {
        System.arraycopy(rows, ROW_LONGS * from, rows, ROW_LONGS * to, ROW_LONGS * length);
    }

    private int placeOf(long key) {
        for (int place = 0; place < size; place++) {
            if (keyAt(place) == key) {
                return place;
            }
        }
        return -1;
    }

    private void updateFloor() {
        floor = size < KEPT ? LOWEST_COUNT : countAt(size - 1) + 1;
    }
}
