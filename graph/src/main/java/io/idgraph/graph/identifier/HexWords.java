package io.idgraph.graph.identifier;

/** Packs lower-case hex digits eight at a time. A word holds them in little-endian order, one to a byte. */
final class HexWords {
    private static final long ONES = 0x0101010101010101L;

    private HexWords() {}

    /** The four bytes that the digits spell, in little-endian order. Negative unless all eight are hex digits. */
    static long pack(long word) {
        // A letter has bit 6 set, and its low four bits are 9 less than its value.
        long values = (word & 0x0F * ONES) + 9 * (word >>> 6 & ONES);
        long pairs = (values << 4 | values >>> 8) & 0x00FF00FF00FF00FFL;
        long quads = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        boolean isHex = spell(values) == word && (values & 0x10 * ONES) == 0;
        return isHex ? (quads | quads >>> 16) & 0xFFFFFFFFL : -1;
    }

    /** Undoes {@link #pack}. */
    static long unpack(int packed) {
        long quads = (packed & 0xFFFFL) | (packed & 0xFFFF0000L) << 16;
        long pairs = (quads | quads << 8) & 0x00FF00FF00FF00FFL;
        return spell((pairs >>> 4 | pairs << 8) & 0x0F * ONES);
    }

    private static long spell(long values) {
        long isLetter = (values + 6 * ONES) >>> 4 & ONES;
        return values + '0' * ONES + ('a' - '0' - 10) * isLetter;
    }
}
