package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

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

    /** Highest count first; of equal counts, the one that got there first. */
    private final List<Entry> entries = new ArrayList<>(0);

    private long floor = LOWEST_COUNT;

    /** Nothing unlisted has a count above both this and the floor. */
    private long highestUnlisted;

    public List<Entry> all() {
        return List.copyOf(entries);
    }

    public List<Entry> highest() {
        return List.copyOf(entries.subList(0, Math.min(SHOWN, entries.size())));
    }

    /** Whether something that is not listed would be with this count. A listed count that rises always passes. */
    public boolean admits(long count) {
        return count >= floor;
    }

    /** A listed count may only rise; to lower one, remove it first. */
    public void put(Entry entry) {
        int place = placeOf(entry.key);
        if (place < 0) {
            place = entries.size();
            entries.add(entry);
        }
        for (; place > 0 && entries.get(place - 1).count < entry.count; place--) {
            entries.set(place, entries.get(place - 1));
        }
        entries.set(place, entry);
        if (entries.size() > KEPT) {
            entries.removeLast();
        }
        updateFloor();
    }

    /** Shows another identifier for something, if it is listed. */
    public void rename(long key, Identifier identifier) {
        entries.replaceAll(entry -> entry.key == key ? new Entry(key, entry.count, identifier) : entry);
    }

    /** Takes something off the list if it is there. Its count, or a higher one, spares most calls the search. */
    public void remove(long key, long count) {
        int place = count + 1 >= floor ? placeOf(key) : -1;
        if (place >= 0) {
            highestUnlisted = Math.max(highestUnlisted, entries.size() < KEPT ? 0 : floor - 1);
            entries.remove(place);
            updateFloor();
        }
    }

    /** Whether something that is not listed may belong among the {@link #highest}. */
    boolean mayLackAny() {
        return highestUnlisted > (entries.size() < SHOWN ? 0 : entries.get(SHOWN - 1).count);
    }

    long highestUnlisted() {
        return highestUnlisted;
    }

    void setHighestUnlisted(long count) {
        highestUnlisted = count;
    }

    void writeTo(ByteWriter out) {
        out.list(entries, Entry::writeTo);
    }

    void restore(ByteReader in) {
        entries.addAll(in.list(Entry::read));
        updateFloor();
    }

    private int placeOf(long key) {
        for (int place = 0; place < entries.size(); place++) {
            if (entries.get(place).key == key) {
                return place;
            }
        }
        return -1;
    }

    private void updateFloor() {
        floor = entries.size() < KEPT ? LOWEST_COUNT : entries.getLast().count + 1;
    }
}
