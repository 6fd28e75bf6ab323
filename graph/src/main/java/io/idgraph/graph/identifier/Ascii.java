package io.idgraph.graph.identifier;

import io.idgraph.wire.LittleEndian;

/** Tests on ASCII text in a byte array. */
final class Ascii {
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Ascii() {}

    static boolean isAscii(byte[] text, int start, int end) {
        long seen = 0;
        if (end - start < Long.BYTES) {
            for (int i = start; i < end; i++) {
                seen |= text[i];
            }
        } else {
            seen = LittleEndian.getLong(text, end - Long.BYTES);
            for (int i = start; i < end - Long.BYTES; i += Long.BYTES) {
                seen |= LittleEndian.getLong(text, i);
            }
        }
        return (seen & HIGH_BITS) == 0;
    }

    static boolean isSpace(int c) {
        return c == ' ' || (c >= '\t' && c <= '\r');
    }

    static boolean isDigit(int c) {
        return c >= '0' && c <= '9';
    }

    static byte lower(byte c) {
        return c >= 'A' && c <= 'Z' ? (byte) (c | 0x20) : c;
    }

    /** The caller makes sure that the text is long enough. */
    static boolean startsWithIgnoringCase(byte[] text, int start, byte[] lowerCase) {
        for (int i = 0; i < lowerCase.length; i++) {
            if (lower(text[start + i]) != lowerCase[i]) {
                return false;
            }
        }
        return true;
    }
}
