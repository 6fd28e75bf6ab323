package io.idgraph.testkit.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Builds ASCII text straight into bytes. */
final class Text {
    private static final byte[] DIGITS = bytes("0123456789abcdefghijklmnopqrstuv");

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

    Text add(char character) {
        int at = extend(1);
        buffer[at] = (byte) character;
        return this;
    }

    Text hex(long value, int digits) {
        return binaryDigits(value, digits, 4);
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
