package io.idgraph.graph.epoch;

/**
 * A Bloom filter that answers from one word, for sets that are asked about far more keys than they hold. It takes
 * about one other key in 1,000 for one of its own.
 */
final class KeyFilter {
    private static final int KEYS_PER_WORD = 2;
    /** Odd, so that it spreads a key's 48 bits over 64. */
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final long[] words;

    KeyFilter(int expectedKeys) {
        words = new long[expectedKeys / KEYS_PER_WORD + 1];
    }

    void add(long key) {
        words[wordOf(key)] |= bitsOf(key);
    }

    boolean mayContain(long key) {
        return (bitsOf(key) & ~words[wordOf(key)]) == 0;
    }

    private int wordOf(long key) {
        return (int) ((((key * SPREAD) >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
    }

    /** A shift takes only the low six bits of its distance. */
    private static long bitsOf(long key) {
        return 1L << key | 1L << (key >>> 6) | 1L << (key >>> 12) | 1L << (key >>> 18);
    }
}
