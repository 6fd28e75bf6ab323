package io.idgraph.testkit.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds ASCII text straight into bytes. */
final class Text {
    private static final byte[] DIGITS = bytes("0123456789abcdefghijklmnopqrstuv");

    private static final VarHandle EIGHT_BYTES =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private byte[] buffer;
    private int length;

    Text(int capacity) {
        buffer = new byte[capacity];
    }

    static byte[] bytes(String constant) {
        return constant.getBytes(US_ASCII);
    }

    Text add(byte[] constant) {
        int at = extend(constant.length);
        System.arraycopy(constant, 0, buffer, at, constant.length);
        return this;
    }

    Text add(String ascii) {
        int at = extend(ascii.length());
        for (int i = 0; i < ascii.length(); i++) {
            buffer[at + i] = (byte) ascii.charAt(i);
        }
        return this;
    }

    void clear() {
        length = 0;
    }

    Text add(char character) {
        int at = extend(1);
        buffer[at] = (byte) character;
        return this;
    }

    Text hex(long value, int digits) {
        int rest = digits;
        for (; rest >= Long.BYTES; rest -= Long.BYTES) {
            int at = extend(Long.BYTES);
            EIGHT_BYTES.set(buffer, at, eightHexDigits(value >>> (4 * (rest - Long.BYTES))));
        }
        return binaryDigits(value, rest, 4);
    }

    Text base32(long value, int digits) {
        return binaryDigits(value, digits, 5);
    }

    Text decimal(long value, int digits) {
        int at = extend(digits);
        for (int i = digits - 1; i >= 0; i--, value /= 10) {
            buffer[at + i] = DIGITS[(int) (value % 10)];
        }
        return this;
    }

    int length() {
        return length;
    }

    Text capitalise(int at) {
        buffer[at] = (byte) Character.toUpperCase(buffer[at]);
        return this;
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer, length);
    }

    @Override
    public String toString() {
        return new String(buffer, 0, length, US_ASCII);
    }

    /** Spells the low 32 bits all at once, since most of an event is hex. */
    private static long eightHexDigits(long value) {
        long nibbles = (value & 0xffff) | ((value & 0xffff0000L) << 16);
        nibbles = (nibbles | (nibbles << 8)) & 0x00ff00ff00ff00ffL;
        nibbles = (nibbles | (nibbles << 4)) & (0xf * EACH_BYTE);
        long letters = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
        return nibbles + '0' * EACH_BYTE + ('a' - '0' - 10) * letters;
    }

    private Text binaryDigits(long value, int digits, int bits) {
        int at = extend(digits);
        for (int i = digits - 1; i >= 0; i--, value >>>= bits) {
            buffer[at + i] = DIGITS[(int) value & ((1 << bits) - 1)];
        }
        return this;
    }

    private int extend(int count) {
        if (length + count > buffer.length) {
            buffer = Arrays.copyOf(buffer, 2 * (length + count));
        }
        length += count;
        return length - count;
    }
}
