package io.idgraph.graph.table;

import org.jspecify.annotations.Nullable;

/**
 * Waits for many cache misses at once. Java has no prefetch instruction, but the processor overlaps the loads of a
 * loop that does nothing else.
 *
 * <p>Objects that many tenants each have one of offer a method {@code prefetch}. It returns a meaningless sum of fields
 * from each end of the object, which may lie in two cache lines. Others load the objects that are one pointer
 * further away, so that a loop need wait for only one miss in a row.
 */
public final class Prefetch {
    public static final int KEYS_MAX = 64;

    /** How far past an address a load may reach. {@link Memory} leaves this much spare after its last page. */
    static final int REACH_BYTES = 4 * Native.CACHE_LINE_BYTES;

    /** What to load. Whoever fills it uses it at once. */
    final long[] addresses = new long[KEYS_MAX];

    // What the last RecordTable.touch found, and how many there have been.
    final long[] touchedKeys = new long[KEYS_MAX];
    final long[] touchedValues = new long[KEYS_MAX];
    int touchedCount;
    long touches;

    // Room for RecordTable.visit, shared so that no table needs its own.
    final long[] keys = new long[KEYS_MAX];
    final long[] values = new long[KEYS_MAX];
    final byte[] record = new byte[CellStack.LARGEST_BYTES];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int sum;

    /** Makes a field that is a reference count in a sum, without following it. */
    public static int of(@Nullable Object field) {
        return field == null ? 0 : 1;
    }

    void loadLines(int count) {
        int loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += Native.getInt(addresses[i]);
        }
        sum = loaded;
    }

    /** Two cache lines from each address: a record's start, or a group and the next, where its overflow goes. */
    void loadTwoLines(int count) {
        int loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += twoLines(addresses[i]);
        }
        sum = loaded;
    }

    /** Four cache lines from each address, which hold a typical profile. */
    void loadRecords(int count) {
        int loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += twoLines(addresses[i]) + twoLines(addresses[i] + REACH_BYTES / 2);
        }
        sum = loaded;
    }

    /** For cells that are in use. Their first lines tell how long they are. */
    void loadWholeRecords(int count) {
        loadTwoLines(count);
        int loaded = 0;
        for (int i = 0; i < count; i++) {
            long lastByte = RecordTable.lastByteOf(addresses[i]);
            long line = (addresses[i] & -Native.CACHE_LINE_BYTES) + 2 * Native.CACHE_LINE_BYTES;
            for (; line <= lastByte; line += Native.CACHE_LINE_BYTES) {
                loaded += Native.getByte(line);
            }
        }
        sum += loaded;
    }

    private static int twoLines(long address) {
        return Native.getInt(address) + Native.getInt(address + Native.CACHE_LINE_BYTES);
    }
}
