package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;

/**
 * Short UTF-8 text in the tightest of a few encodings. The encoding follows from the text alone, so equal texts have
 * equal bytes. This is a stored format.
 *
 * <p>The caller keeps the encoding's code. The packed form is the text's length as a varint, which a UUID goes
 * without, and then the payload.
 */
public final class PackedText {
    public static final int BYTES_MAX = 512;

    static final int PLAIN = 0;
    /** A lower-case UUID, as 16 bytes. */
    static final int UUID = 1;
    /** Lower-case hex digits, two to a byte. */
    private static final int HEX = 2;
    /** A plus sign, which is left out, and then hex digits: in practice a phone number. */
    private static final int PLUS_HEX = 3;
    /** The 40 characters of most emails and user names, three to two bytes. */
    private static final int BASE_40 = 4;

    public static final int UUID_LENGTH = 36;
    static final int DIGEST_LENGTH_MAX = 64;
    private static final int UUID_BYTES = 16;
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
    private static final byte[] BASE_40_DIGITS = "-.0123456789@_abcdefghijklmnopqrstuvwxyz".getBytes(US_ASCII);
    private static final byte[] HEX_VALUES = valuesOf(HEX_DIGITS);
    private static final byte[] BASE_40_VALUES = valuesOf(BASE_40_DIGITS);
    private static final int ENCODINGS = 8;
    private static final byte[] SHORT_LENGTHS = shortLengths();

    private PackedText() {}

    /** Appends 1 to {@link #BYTES_MAX} bytes of text, and returns the code of the encoding it chose, 0 to 7. */
    public static int write(byte[] text, int start, int length, ByteWriter out) {
        if (length < 1 || length > BYTES_MAX) {
            throw new IllegalArgumentException("text must have 1 to " + BYTES_MAX + " bytes");
        }
        out.reserve(length + 16);
        if (length == UUID_LENGTH && writeUuid(text, start, out)) {
            return UUID;
        }
        out.varint(length);
        if (writeHex(text, start, length, out)) {
            return HEX;
        }
        if (text[start] == '+' && writeHex(text, start + 1, length - 1, out)) {
            return PLUS_HEX;
        }
        if (writeBase40(text, start, length, out)) {
            return BASE_40;
        }
        out.raw(text, start, length);
        return PLAIN;
    }

    /** Appends the encoding's code and the packed form, if a lower-case UUID starts here. The array must be long enough. */
    public static boolean writeIfUuid(byte[] text, int start, ByteWriter out) {
        out.u8(UUID).reserve(UUID_BYTES);
        boolean isUuid = writeUuid(text, start, out);
        out.resize(out.size() - (isUuid ? 0 : 1));
        return isUuid;
    }

    /**
     * The same for as many whole words of lower-case hex digits as start here, up to {@link #DIGEST_LENGTH_MAX} digits.
     * Returns their number.
     */
    static int writeHexWords(byte[] text, int start, ByteWriter out) {
        out.reserve(2 + DIGEST_LENGTH_MAX / 2);
        byte[] packed = out.array();
        int payload = out.size() + 2;
        int length = 0;
        for (long four;
                length < DIGEST_LENGTH_MAX
                        && (four = HexWords.pack(LittleEndian.getLong(text, start + length))) >= 0; ) {
            LittleEndian.putInt(packed, payload + length / 2, (int) four);
            length += Long.BYTES;
        }
        packed[payload - 2] = HEX;
        packed[payload - 1] = (byte) length;
        out.resize(payload + length / 2);
        return length;
    }

    /** Where the digits of a UUID or of hex text begin, two to a byte. 0 for any other text. */
    static int hexDigitsAt(int encoding, byte[] bytes, int offset) {
        return encoding == UUID ? offset : encoding == HEX ? offset + lengthBytes(textLength(bytes, offset)) : 0;
    }

    /** The number of bytes that the packed form takes. */
    public static int length(int encoding, byte[] bytes, int offset) {
        int known = SHORT_LENGTHS[(encoding << Byte.SIZE) | (bytes[offset] & 0xFF)] & 0xFF;
        return known != 0 ? known : packedLength(encoding, textLength(bytes, offset));
    }

    /** The same from the form's first two bytes, which are the word's lowest. */
    static int length(int encoding, long word) {
        int known = SHORT_LENGTHS[(encoding << Byte.SIZE) | ((int) word & 0xFF)] & 0xFF;
        return known != 0 ? known : length(encoding, new byte[] {(byte) word, (byte) (word >> Byte.SIZE)}, 0);
    }

    /** By encoding and first byte, or 0 if that is not enough. Encodings alternate, so branching on them is slow. */
    private static byte[] shortLengths() {
        byte[] lengths = new byte[ENCODINGS << Byte.SIZE];
        for (int at = 0; at < lengths.length; at++) {
            int encoding = at >> Byte.SIZE;
            int first = (byte) at;
            lengths[at] = (byte) (encoding == UUID ? UUID_BYTES : first < 0 ? 0 : packedLength(encoding, first));
        }
        return lengths;
    }

    private static int packedLength(int encoding, int length) {
        return lengthBytes(length)
                + switch (encoding) {
                    case HEX -> (length + 1) / 2;
                    case PLUS_HEX -> length / 2;
                    case BASE_40 -> (2 * length + 2) / 3;
                    default -> length;
                };
    }

    /** Passes over a packed form, making sure that every other method here can work on it. */
    public static void skipChecked(int encoding, ByteReader in) {
        if (encoding == UUID) {
            in.skip(UUID_BYTES);
            return;
        }
        int start = in.position();
        int length = in.smallVarint();
        if (encoding > BASE_40 || length < 1 || length > BYTES_MAX || in.position() != start + lengthBytes(length)) {
            throw new MalformedException("a text has an unknown encoding or length");
        }
        int payload = in.skip(packedLength(encoding, length) - lengthBytes(length));
        if (encoding == BASE_40 && !isBase40(in.array(), payload, in.position())) {
            throw new MalformedException("a text has an unknown character");
        }
    }

    private static boolean isBase40(byte[] bytes, int start, int end) {
        int room = 0;
        int at = start;
        for (; at + 1 < end; at += 2) {
            room |= 40 * 40 * 40 - 1 - ((bytes[at] & 0xFF) << 8 | (bytes[at + 1] & 0xFF));
        }
        return room >= 0 && (at == end || (bytes[at] & 0xFF) < 40);
    }

    public static String read(int encoding, byte[] bytes, int offset) {
        return new String(unpack(encoding, bytes, offset), UTF_8);
    }

    /** Orders two texts by their UTF-8 bytes. */
    static int compare(int encodingA, byte[] a, int offsetA, int encodingB, byte[] b, int offsetB) {
        if (encodingA == encodingB && (encodingA == UUID || textLength(a, offsetA) == textLength(b, offsetB))) {
            // Every alphabet is in byte order and every payload is big-endian, so like payloads sort as their texts.
            int length = length(encodingA, a, offsetA);
            return Arrays.compareUnsigned(a, offsetA, offsetA + length, b, offsetB, offsetB + length);
        }
        return Arrays.compareUnsigned(unpack(encodingA, a, offsetA), unpack(encodingB, b, offsetB));
    }

    static byte[] unpack(int encoding, byte[] bytes, int offset) {
        byte[] text = new byte[encoding == UUID ? UUID_LENGTH : textLength(bytes, offset)];
        unpack(encoding, bytes, offset, text, 0);
        return text;
    }

    /** Appends the text. */
    static void unpack(int encoding, byte[] bytes, int offset, ByteWriter out) {
        out.reserve(encoding == UUID ? UUID_LENGTH : textLength(bytes, offset));
        out.resize(out.size() + unpack(encoding, bytes, offset, out.array(), out.size()));
    }

    /** Returns the text's length. */
    static int unpack(int encoding, byte[] bytes, int offset, byte[] text, int start) {
        if (encoding == UUID) {
            unpackUuid(bytes, offset, text, start);
            return UUID_LENGTH;
        }
        int length = textLength(bytes, offset);
        int payload = offset + lengthBytes(length);
        switch (encoding) {
            case HEX -> unpackHex(bytes, payload, text, start, start + length);
            case PLUS_HEX -> {
                text[start] = '+';
                unpackHex(bytes, payload, text, start + 1, start + length);
            }
            case BASE_40 -> unpackBase40(bytes, payload, text, start, start + length);
            default -> System.arraycopy(bytes, payload, text, start, length);
        }
        return length;
    }

    // Each writer fills reserved room and keeps it only if the whole text fits its alphabet.

    private static boolean writeUuid(byte[] text, int start, ByteWriter out) {
        if (text[start + 8] != '-' || text[start + 13] != '-' || text[start + 18] != '-' || text[start + 23] != '-') {
            return false;
        }
        byte[] packed = out.array();
        int at = out.size();
        long first = HexWords.pack(LittleEndian.getLong(text, start));
        long second = HexWords.pack(digitsAroundDash(text, start + 9));
        long third = HexWords.pack(digitsAroundDash(text, start + 19));
        long fourth = HexWords.pack(LittleEndian.getLong(text, start + 28));
        LittleEndian.putLong(packed, at, first | second << Integer.SIZE);
        LittleEndian.putLong(packed, at + Long.BYTES, third | fourth << Integer.SIZE);
        return keep(first | second | third | fourth, out, at + UUID_BYTES);
    }

    private static long digitsAroundDash(byte[] text, int at) {
        return Integer.toUnsignedLong(LittleEndian.getInt(text, at))
                | (long) LittleEndian.getInt(text, at + 5) << Integer.SIZE;
    }

    private static boolean writeHex(byte[] text, int start, int length, ByteWriter out) {
        byte[] packed = out.array();
        int at = out.size();
        int i = 0;
        for (; i + Long.BYTES <= length; i += Long.BYTES, at += Integer.BYTES) {
            long four = HexWords.pack(LittleEndian.getLong(text, start + i));
            if (four < 0) {
                return false;
            }
            LittleEndian.putInt(packed, at, (int) four);
        }
        for (; i + 1 < length; i += 2) {
            int pair = hexPair(text, start + i);
            if (pair < 0) {
                return false;
            }
            packed[at++] = (byte) pair;
        }
        int odd = 0;
        if (length % 2 == 1) {
            odd = HEX_VALUES[text[start + length - 1] & 0xFF];
            packed[at++] = (byte) (odd << 4);
        }
        return keep(odd, out, at);
    }

    private static boolean writeBase40(byte[] text, int start, int length, ByteWriter out) {
        byte[] packed = out.array();
        int at = out.size();
        int seen = 0;
        int end = start + length;
        int i = start;
        for (; i + 1 < end; i += 3) {
            int first = BASE_40_VALUES[text[i] & 0xFF];
            int second = BASE_40_VALUES[text[i + 1] & 0xFF];
            int third = i + 2 < end ? BASE_40_VALUES[text[i + 2] & 0xFF] : 0;
            seen |= first | second | third;
            int group = (first * 40 + second) * 40 + third;
            packed[at++] = (byte) (group >> 8);
            packed[at++] = (byte) group;
        }
        if (i < end) {
            byte last = BASE_40_VALUES[text[i] & 0xFF];
            seen |= last;
            packed[at++] = last;
        }
        return keep(seen, out, at);
    }

    private static boolean keep(long digitValues, ByteWriter out, int newSize) {
        if (digitValues < 0) {
            return false;
        }
        out.resize(newSize);
        return true;
    }

    /** Negative unless both bytes are lower-case hex digits. */
    private static int hexPair(byte[] text, int at) {
        return HEX_VALUES[text[at] & 0xFF] << 4 | HEX_VALUES[text[at + 1] & 0xFF];
    }

    private static void unpackUuid(byte[] bytes, int offset, byte[] text, int start) {
        LittleEndian.putLong(text, start, eightDigits(bytes, offset));
        putAroundDash(eightDigits(bytes, offset + 4), text, start + 9);
        putAroundDash(eightDigits(bytes, offset + 8), text, start + 19);
        LittleEndian.putLong(text, start + 28, eightDigits(bytes, offset + 12));
    }

    private static void putAroundDash(long digits, byte[] text, int at) {
        text[at - 1] = '-';
        LittleEndian.putInt(text, at, (int) digits);
        text[at + 4] = '-';
        LittleEndian.putInt(text, at + 5, (int) (digits >>> Integer.SIZE));
    }

    private static void unpackHex(byte[] bytes, int payload, byte[] text, int start, int end) {
        int i = start;
        for (; i + Long.BYTES <= end; i += Long.BYTES) {
            LittleEndian.putLong(text, i, eightDigits(bytes, payload + (i - start) / 2));
        }
        for (; i < end; i++) {
            text[i] = hexDigit(bytes, payload, i - start);
        }
    }

    private static long eightDigits(byte[] bytes, int at) {
        return HexWords.unpack(LittleEndian.getInt(bytes, at));
    }

    private static byte hexDigit(byte[] bytes, int payload, int index) {
        return HEX_DIGITS[bytes[payload + index / 2] >> (index % 2 == 0 ? 4 : 0) & 0xF];
    }

    private static void unpackBase40(byte[] bytes, int payload, byte[] text, int start, int end) {
        int at = payload;
        int i = start;
        // A group has three digits. The fourth byte of each store is overwritten by what follows.
        for (; i + Integer.BYTES <= end; i += 3, at += 2) {
            LittleEndian.putInt(text, i, threeDigits(bytes, at));
        }
        int digits = end - i > 1 ? threeDigits(bytes, at) : i < end ? BASE_40_DIGITS[bytes[at]] : 0;
        for (; i < end; i++, digits >>>= Byte.SIZE) {
            text[i] = (byte) digits;
        }
    }

    private static int threeDigits(byte[] bytes, int at) {
        int group = (bytes[at] & 0xFF) << 8 | (bytes[at + 1] & 0xFF);
        int firstTwo = group / 40;
        return BASE_40_DIGITS[firstTwo / 40]
                | BASE_40_DIGITS[firstTwo % 40] << Byte.SIZE
                | BASE_40_DIGITS[group % 40] << (2 * Byte.SIZE);
    }

    private static int textLength(byte[] bytes, int offset) {
        int first = bytes[offset];
        return first >= 0 ? first : (first & 0x7F) | bytes[offset + 1] << 7;
    }

    private static int lengthBytes(int textLength) {
        return textLength < 0x80 ? 1 : 2;
    }

    private static byte[] valuesOf(byte[] digits) {
        byte[] values = new byte[256];
        Arrays.fill(values, (byte) -1);
        for (int value = 0; value < digits.length; value++) {
            values[digits[value]] = (byte) value;
        }
        return values;
    }
}
