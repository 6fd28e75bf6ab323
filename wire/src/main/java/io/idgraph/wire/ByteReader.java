package io.idgraph.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Bad input raises {@link MalformedException}, and no length is believed beyond
 * the bytes that are really there.
 */
public final class ByteReader {
    private final byte[] bytes;
    private final int end;
    private int position;

    public ByteReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public ByteReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.position = offset;
        this.end = offset + length;
    }

    public int u8() {
        return bytes[skip(1)] & 0xFF;
    }

    /** Takes the next byte only if it is this one. */
    public boolean skipIf(int expected) {
        boolean found = u8() == expected;
        position -= found ? 0 : 1;
        return found;
    }

    public boolean bool() {
        return u8() != 0;
    }

    public <E extends Enum<E>> E constant(E[] constants) {
        int ordinal = u8();
        if (ordinal >= constants.length) {
            throw new MalformedException("unknown code " + ordinal);
        }
        return constants[ordinal];
    }

    /** Reads the byte with which a stored format names its version. Every version from 1 to the newest is known. */
    public int requireVersion(String format, int newest) {
        int version = u8();
        if (version < 1 || version > newest) {
            throw new MalformedException(
                    format + " has format version " + version + ", but this release reads only 1 to " + newest);
        }
        return version;
    }

    public int i32() {
        return LittleEndian.getInt(bytes, skip(Integer.BYTES));
    }

    public long i64() {
        return LittleEndian.getLong(bytes, skip(Long.BYTES));
    }

    public long varint() {
        long word = bytes.length - position < Long.BYTES ? -1 : LittleEndian.getLong(bytes, position);
        int length = VarintWords.length(word);
        if (length > Long.BYTES) {
            return varintByBytes();
        }
        skip(length);
        return VarintWords.value(word);
    }

    private long varintByBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("varint is too long");
    }

    /** A varint that must be a non-negative int. */
    public int smallVarint() {
        if (position < end && bytes[position] >= 0) {
            return bytes[position++];
        }
        long value = varint();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedException("number is out of range");
        }
        return (int) value;
    }

    /** Passes over this many varints, and returns true, if they are fewer than eight and take a byte each. */
    public boolean skipIfShortVarints(int count) {
        boolean areShort = count < Long.BYTES
                && bytes.length - position >= Long.BYTES
                && VarintWords.startsWithShort(LittleEndian.getLong(bytes, position), count);
        skip(areShort ? count : 0);
        return areShort;
    }

    public long zigzag() {
        long value = varint();
        return (value >>> 1) ^ -(value & 1);
    }

    /** A number of items that each take at least one of the remaining bytes, so it is safe to allocate for. */
    public int count() {
        int count = smallVarint();
        require(count);
        return count;
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public byte[] blob() {
        return raw(count());
    }

    /** A blob, read in place. */
    public ByteReader nested() {
        int length = count();
        return new ByteReader(bytes, skip(length), length);
    }

    public String string() {
        int length = count();
        return new String(bytes, skip(length), length, UTF_8);
    }

    public <T> List<T> list(Function<ByteReader, T> readItem) {
        int count = count();
        List<T> items = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            items.add(readItem.apply(this));
        }
        return items;
    }

    public <T> @Nullable T optional(Function<ByteReader, T> readItem) {
        return bool() ? readItem.apply(this) : null;
    }

    /** Passes over bytes and returns the offset in {@link #array} at which they start. */
    public int skip(int length) {
        require(length);
        int start = position;
        position += length;
        return start;
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }

    /** Another reader of the remaining bytes. */
    public ByteReader fork() {
        return new ByteReader(array(), position(), remaining());
    }

    public boolean hasMore() {
        return position < end;
    }

    private void require(int length) {
        if (length < 0 || length > end - position) {
            throw new MalformedException("input is cut short");
        }
    }
}
