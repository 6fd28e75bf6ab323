package io.idgraph.control.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the values of a {@link PackedList} by a key, of which it keeps only a hash. Any thread may {@link #find}. */
final class SlotIndex<K, T> {
    static final int ABSENT = -1;

    private static final long FREE = 0;

    /** No hash is even, so this matches none. */
    private static final long REMOVED = 1;

    private final PackedList<T> values;
    private final Function<T, K> keyOf;

    /** Open addressing. An entry is a hash and a slot, and never moves within one array. */
    private volatile AtomicLongArray cells = new AtomicLongArray(8);

    private int size;
    private int cellsUsed;

    SlotIndex(PackedList<T> values, Function<T, K> keyOf) {
        this.values = values;
        this.keyOf = keyOf;
    }

    @Nullable
    T find(K key) {
        int hash = hashOf(key);
        AtomicLongArray all = cells;
        long entry;
        for (int at = homeOf(hash, all); (entry = all.get(at)) != FREE; at = after(at, all)) {
            T value = valueIfMatching(entry, hash, key);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    int slotOf(K key) {
        List<Integer> slots = slotsOf(key);
        return slots.isEmpty() ? ABSENT : slots.getFirst();
    }

    /** Oldest first. */
    List<T> findAll(K key) {
        List<T> found = new ArrayList<>();
        for (int slot : slotsOf(key)) {
            found.add(Objects.requireNonNull(values.get(slot)));
        }
        return found;
    }

    void add(K key, int slot) {
        if (cellsUsed >= cells.length() - cells.length() / 5) {
            rebuild();
        }
        cellsUsed += enter(cells, entryOf(key, slot)) ? 1 : 0;
        size++;
    }

    void remove(K key, int slot) {
        long entry = entryOf(key, slot);
        for (int at = homeOf(hashIn(entry), cells); cells.get(at) != FREE; at = after(at, cells)) {
            if (cells.get(at) == entry) {
                cells.set(at, REMOVED);
                size--;
                return;
            }
        }
    }

    private List<Integer> slotsOf(K key) {
        int hash = hashOf(key);
        AtomicLongArray all = cells;
        List<Integer> slots = new ArrayList<>();
        long entry;
        for (int at = homeOf(hash, all); (entry = all.get(at)) != FREE; at = after(at, all)) {
            if (valueIfMatching(entry, hash, key) != null) {
                slots.add((int) entry);
            }
        }
        slots.sort(null);
        return slots;
    }

    private void rebuild() {
        AtomicLongArray old = cells;
        var next = new AtomicLongArray(2 * size > old.length() ? 2 * old.length() : old.length());
        for (int at = 0; at < old.length(); at++) {
            if (old.get(at) != FREE && old.get(at) != REMOVED) {
                enter(next, old.get(at));
            }
        }
        cells = next;
        cellsUsed = size;
    }

    private @Nullable T valueIfMatching(long entry, int hash, K key) {
        T value = hashIn(entry) == hash ? values.get((int) entry) : null;
        return value != null && keyOf.apply(value).equals(key) ? value : null;
    }

    /** Says whether the cell had never been used. */
    private static boolean enter(AtomicLongArray cells, long entry) {
        int at = homeOf(hashIn(entry), cells);
        while (cells.get(at) != FREE && cells.get(at) != REMOVED) {
            at = after(at, cells);
        }
        boolean wasFree = cells.get(at) == FREE;
        cells.setRelease(at, entry);
        return wasFree;
    }

    private static long entryOf(Object key, int slot) {
        return (long) hashOf(key) << Integer.SIZE | slot;
    }

    private static int hashOf(Object key) {
        return (key.hashCode() * 0x9E3779B9) | 1;
    }

    private static int hashIn(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    private static int homeOf(int hash, AtomicLongArray cells) {
        return hash >>> (Integer.numberOfLeadingZeros(cells.length()) + 1);
    }

    private static int after(int cell, AtomicLongArray cells) {
        return (cell + 1) & (cells.length() - 1);
    }
}
