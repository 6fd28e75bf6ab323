package io.idgraph.graph.table;

/**
 * Waits for many cache misses at once. Java has no prefetch instruction, but the processor overlaps the loads of a
 * loop that does nothing else.
 */
public final class Prefetch {
    public static final int KEYS_MAX = 64;

    /** How far past an address a load may reach. {@link Memory} leaves this much spare after its last page. */
    static final int REACH_BYTES = 4 * Native.CACHE_LINE_BYTES;

    /** What to load. Whoever fills it uses it at once. */
    final long[] addresses = new long[KEYS_MAX];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int sum;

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

    private static int twoLines(long address) {
        return Native.getInt(address) + Native.getInt(address + Native.CACHE_LINE_BYTES);
    }
}
