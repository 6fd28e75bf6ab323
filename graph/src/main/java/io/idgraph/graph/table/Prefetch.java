package io.idgraph.graph.table;

/**
 * Waits for many cache misses at once. Java has no prefetch instruction, but the processor overlaps the loads of a
 * loop that does nothing else.
 */
public final class Prefetch {
    public static final int MOST_KEYS = 64;

    /** How far past an address a load may reach. {@link Memory} leaves this much spare after its last page. */
    static final int REACH_BYTES = 4 * Native.CACHE_LINE_BYTES;

    private final long[] addresses = new long[MOST_KEYS];
    private int count;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int sum;

    void add(long address) {
        addresses[count++] = address;
    }

    void load(int cacheLines) {
        int loaded = 0;
        for (int line = 0; line < cacheLines; line++) {
            long offset = (long) line * Native.CACHE_LINE_BYTES;
            for (int i = 0; i < count; i++) {
                loaded += Native.getInt(addresses[i] + offset);
            }
        }
        sum = loaded;
        count = 0;
    }
}
