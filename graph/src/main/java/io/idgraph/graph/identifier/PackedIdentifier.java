package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;

/**
 * Works on identifiers where they lie in a byte array. Equal identifiers have equal bytes, and no identifier is a
 * prefix of another. This is a stored format:
 *
 * <pre>
 * header   one byte, below 64: the {@link Kind} times 8, plus the value's encoding. An address that is
 *          {@linkplain HashedEmails one with its hash} has 6 in place of its kind
 * type     only for {@link Kind#OTHER}: a length byte and the name
 * value    {@link PackedText}
 * </pre>
 */
public final class PackedIdentifier {
    static final int TYPE_LENGTH_MAX = 32;

    private static final int KIND_SHIFT = 3;
    private static final int ENCODING_MASK = 7;
    private static final int OTHER = Kind.OTHER.ordinal();
    private static final int ONE_WITH_ITS_HASH = 6;
    private static final Kind[] KINDS_BY_CODE = {
        Kind.LOGIN, Kind.EMAIL, Kind.PHONE, Kind.OTHER, Kind.DEVICE, Kind.COOKIE, Kind.EMAIL
    };
    private static final byte[][] TYPE_NAMES = Arrays.stream(Kind.values())
            .map(kind -> kind.type().getBytes(US_ASCII))
            .toArray(byte[][]::new);
    private static final byte[] EMAIL_HASH = Kind.EMAIL_HASH.getBytes(US_ASCII);
    private static final byte[] PHONE_HASH = Kind.PHONE_HASH.getBytes(US_ASCII);

    private PackedIdentifier() {}

    /** Appends a normalised identifier. The type is read only for {@link Kind#OTHER}. */
    static void write(Kind kind, byte[] type, int typeLength, byte[] value, int start, int length, ByteWriter out) {
        int header = out.size();
        out.u8(0);
        if (kind == Kind.OTHER) {
            out.u8(typeLength).raw(type, 0, typeLength);
        }
        int encoding = PackedText.write(value, start, length, out);
        out.array()[header] = (byte) (kind.ordinal() << KIND_SHIFT | encoding);
    }

    /** Makes an identifier of a built-in kind out of an encoding's code and its packed text. */
    static void addKind(Kind kind, byte[] bytes) {
        bytes[0] |= (byte) (kind.ordinal() << KIND_SHIFT);
    }

    /** True if the value's encoding has no room for capitals, nor for anything that JSON escapes. */
    public static boolean isKnownLowerCase(byte[] bytes, int offset) {
        return encoding(bytes, offset) != PackedText.PLAIN;
    }

    static boolean isUuid(byte[] bytes, int offset) {
        return encoding(bytes, offset) == PackedText.UUID;
    }

    /** {@link PackedText#hexDigitsAt} for the value of the identifier at offset 0. */
    static int hexDigitsAt(byte[] bytes) {
        return PackedText.hexDigitsAt(encoding(bytes, 0), bytes, valueOffset(bytes, 0));
    }

    public static int length(byte[] bytes, int offset) {
        int value = valueOffset(bytes, offset);
        return value - offset + PackedText.length(encoding(bytes, offset), bytes, value);
    }

    /** For bytes that lie in no array: where the value starts in an identifier whose first eight are this word. */
    public static int valueStart(long firstWord) {
        return (byte) firstWord >> KIND_SHIFT == OTHER ? 2 + (byte) (firstWord >> Byte.SIZE) : 1;
    }

    /** The bytes from {@link #valueStart} on, given the word that starts there. */
    public static int valueLength(long firstWord, long wordOfValue) {
        return PackedText.length((int) firstWord & ENCODING_MASK, wordOfValue);
    }

    /** Passes over an identifier from another node, making sure that every other method here can work on it. */
    public static void skipChecked(ByteReader in) {
        int header = in.u8();
        int code = header >> KIND_SHIFT;
        if (code >= KINDS_BY_CODE.length) {
            throw new MalformedException("an identifier is of an unknown kind");
        }
        if (code == OTHER) {
            int typeLength = in.u8();
            if (typeLength < 1 || typeLength > TYPE_LENGTH_MAX) {
                throw new MalformedException("an identifier's type is empty or too long");
            }
            in.skip(typeLength);
        }
        PackedText.skipChecked(header & ENCODING_MASK, in);
    }

    public static Kind kind(byte[] bytes, int offset) {
        return KINDS_BY_CODE[code(bytes, offset)];
    }

    /** The kind that the rules take it for: a hashed email is an email, and a hashed phone a phone. */
    public static Kind countsAs(byte[] bytes, int offset) {
        Kind kind = kind(bytes, offset);
        if (kind != Kind.OTHER) {
            return kind;
        }
        return hasType(bytes, offset, EMAIL_HASH) ? Kind.EMAIL : hasType(bytes, offset, PHONE_HASH) ? Kind.PHONE : kind;
    }

    static boolean isOfHashType(byte[] bytes) {
        return kind(bytes, 0) != countsAs(bytes, 0);
    }

    static boolean isOneWithItsHash(byte[] bytes, int offset) {
        return code(bytes, offset) == ONE_WITH_ITS_HASH;
    }

    static void makeOneWithItsHash(byte[] bytes, int offset) {
        bytes[offset] = (byte) (ONE_WITH_ITS_HASH << KIND_SHIFT | encoding(bytes, offset));
    }

    /** Allocates only for a type that is not built in. */
    public static String type(byte[] bytes, int offset) {
        Kind kind = kind(bytes, offset);
        return kind == Kind.OTHER ? new String(bytes, offset + 2, bytes[offset + 1], US_ASCII) : kind.type();
    }

    /** The name of the type that it {@link #countsAs}. */
    public static String typeCountedAs(byte[] bytes, int offset) {
        Kind kind = countsAs(bytes, offset);
        return kind == Kind.OTHER ? type(bytes, offset) : kind.type();
    }

    public static String value(byte[] bytes, int offset) {
        return PackedText.read(encoding(bytes, offset), bytes, valueOffset(bytes, offset));
    }

    /** A copy of the value, as UTF-8. */
    public static byte[] valueBytes(byte[] bytes, int offset) {
        return PackedText.unpack(encoding(bytes, offset), bytes, valueOffset(bytes, offset));
    }

    /** Puts the value in an array of {@link PackedText#BYTES_MAX}, and returns its length. */
    static int unpackValue(byte[] bytes, int offset, byte[] text) {
        return PackedText.unpack(encoding(bytes, offset), bytes, valueOffset(bytes, offset), text, 0);
    }

    /** The same with its ASCII letters in lower case. */
    public static int valueInLowerCase(byte[] bytes, int offset, byte[] text) {
        int length = unpackValue(bytes, offset, text);
        for (int i = isKnownLowerCase(bytes, offset) ? length : 0; i < length; i++) {
            text[i] |= (byte) (text[i] >= 'A' && text[i] <= 'Z' ? 'a' - 'A' : 0);
        }
        return length;
    }

    /** The identifier as {@code type:value}. */
    public static String text(byte[] bytes, int offset) {
        return type(bytes, offset) + ':' + value(bytes, offset);
    }

    /** Appends the same as UTF-8. */
    public static void writeText(byte[] bytes, int offset, ByteWriter out) {
        Kind kind = kind(bytes, offset);
        if (kind == Kind.OTHER) {
            out.raw(bytes, offset + 2, bytes[offset + 1]);
        } else {
            out.raw(TYPE_NAMES[kind.ordinal()]);
        }
        PackedText.unpack(encoding(bytes, offset), bytes, valueOffset(bytes, offset), out.u8(':'));
    }

    public static boolean equal(byte[] a, int offsetA, byte[] b, int offsetB) {
        if (a[offsetA] != b[offsetB]) {
            return false;
        }
        int length = length(a, offsetA);
        return length <= b.length - offsetB
                && Arrays.equals(a, offsetA, offsetA + length, b, offsetB, offsetB + length);
    }

    /** Whether the identifier at {@code offset} is the one that has this length in the other array. */
    public static boolean isAt(byte[] bytes, int offset, byte[] other, int start, int length) {
        if (length > bytes.length - offset) {
            return false;
        }
        if (length < Long.BYTES) {
            return Arrays.equals(bytes, offset, offset + length, other, start, start + length);
        }
        // No identifier is a prefix of another, so the lengths need no comparing.
        if (LittleEndian.getLong(bytes, offset) != LittleEndian.getLong(other, start)) {
            return false;
        }
        int last = length - Long.BYTES;
        long difference = 0;
        for (int at = Long.BYTES; at < last; at += Long.BYTES) {
            difference |= LittleEndian.getLong(bytes, offset + at) ^ LittleEndian.getLong(other, start + at);
        }
        return difference == 0
                && LittleEndian.getLong(bytes, offset + last) == LittleEndian.getLong(other, start + last);
    }

    /**
     * The stored order: by kind, then by the type's name, then by the value's UTF-8 bytes. Pairs and remembered events
     * are named in it, so it must never change. Strength is this order within each kind that one {@link #countsAs}.
     */
    public static int compare(byte[] a, int offsetA, byte[] b, int offsetB) {
        int byType = compareTypes(a, offsetA, b, offsetB);
        if (byType != 0) {
            return byType;
        }
        return PackedText.compare(
                encoding(a, offsetA), a, valueOffset(a, offsetA), encoding(b, offsetB), b, valueOffset(b, offsetB));
    }

    /** Equal for equal types. It reads only the ends of a name. */
    public static int typeHash(byte[] bytes, int offset) {
        int code = code(bytes, offset);
        int length = code == OTHER ? bytes[offset + 1] : 0;
        return length == 0
                ? kind(bytes, offset).ordinal()
                : 31 * (bytes[offset + 2] + 7 * length) + bytes[offset + 1 + length];
    }

    public static int compareTypes(byte[] a, int offsetA, byte[] b, int offsetB) {
        Kind kind = kind(a, offsetA);
        int byKind = kind.ordinal() - kind(b, offsetB).ordinal();
        if (byKind != 0 || kind != Kind.OTHER) {
            return byKind;
        }
        return Arrays.compare(a, offsetA + 2, valueOffset(a, offsetA), b, offsetB + 2, valueOffset(b, offsetB));
    }

    private static boolean hasType(byte[] bytes, int offset, byte[] type) {
        return bytes[offset + 1] == type.length
                && Arrays.equals(bytes, offset + 2, offset + 2 + type.length, type, 0, type.length);
    }

    private static int code(byte[] bytes, int offset) {
        return bytes[offset] >> KIND_SHIFT;
    }

    private static int encoding(byte[] bytes, int offset) {
        return bytes[offset] & ENCODING_MASK;
    }

    private static int valueOffset(byte[] bytes, int offset) {
        return code(bytes, offset) == OTHER ? offset + 2 + bytes[offset + 1] : offset + 1;
    }
}
