package io.idgraph.wire;

/** Varints of up to eight bytes, as little-endian words. A loop over their bytes would mostly guess their end wrong. */
public final class VarintWords {
    private static final long MORE = 0x8080808080808080L;
    private static final int BITS_PER_BYTE = 7;

    private VarintWords() {}

    /** Of the varint that the word starts with. It is 9 if the varint does not end there. */
    public static int length(long word) {
        return (Long.numberOfTrailingZeros(~word & MORE) >>> 3) + 1;
    }

    /** Of the varint that starts and ends in the word. */
    public static long value(long word) {
        long ends = ~word & MORE;
        long bits = word & (ends ^ (ends - 1)) & ~MORE;
        bits = (bits & 0x007F007F007F007FL) | (bits & 0x7F007F007F007F00L) >>> 1;
        bits = (bits & 0x00003FFF00003FFFL) | (bits & 0x3FFF00003FFF0000L) >>> 2;
        return (bits & 0x0FFFFFFFL) | (bits & 0x0FFFFFFF00000000L) >>> 4;
    }

    /** Whether each of the word's first few bytes is a whole varint. */
    static boolean startsWithShort(long word, int count) {
        return (word & MORE & ((1L << (count * Byte.SIZE)) - 1)) == 0;
    }

    static boolean fits(long value) {
        return value >>> (BITS_PER_BYTE * Long.BYTES) == 0;
    }

    /** For a value that {@link #fits}. */
    static long of(long value) {
        long bits = (value & 0x0FFFFFFFL) | (value << 4 & 0x0FFFFFFF00000000L);
        bits = (bits & 0x00003FFF00003FFFL) | (bits << 2 & 0x3FFF00003FFF0000L);
        bits = (bits & 0x007F007F007F007FL) | (bits << 1 & 0x7F007F007F007F00L);
        return bits | (MORE & (Long.highestOneBit(bits | 1) - 1));
    }
}
