package io.idgraph.graph.epoch;

/**
 * Turns away nearly all keys that were not added. It goes before a hash table in which few searches succeed, since
 * the processor cannot foresee how many places such a search must try.
 */
final class KeyFilter {

    private static final int KEYS_PER_WORD = 2;
    private static final int WORD_BITS = 6;

    private final long[] words;

    KeyFilter(int expectedKeys) {
        words = new long[2 * Integer.highestOneBit(expectedKeys / KEYS_PER_WORD + 1)];
    }

    /** Keys are hashes already. */
    void add(long key) {
        words[wordOf(key)] |= 1L << key;
    }

    boolean mayContain(long key) {
        return (words[wordOf(key)] >>> key & 1) != 0;
    }

    private int wordOf(long key) {
        return (int) (key >>> WORD_BITS) & (words.length - 1);
    }
}
