package io.idgraph.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer. {@link ByteReader} has the matching method for each one here. */
public final class ByteWriter {
    /** Without slack, the first small write after a very large one would double the buffer. */
    private static final int SLACK_ONE_IN = 1024;

    private static final byte[] NO_BYTES = {};

    private byte[] bytes;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int capacity) {
        bytes = capacity == 0 ? NO_BYTES : new byte[capacity];
    }

    public ByteWriter u8(int value) {
        reserve(1);
        bytes[size++] = (byte) value;
        return this;
    }

    public ByteWriter bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    /** Writes the ordinal, so a stored enum may only ever gain constants at its end. */
    public ByteWriter constant(Enum<?> value) {
        return u8(value.ordinal());
    }

    public ByteWriter i32(int value) {
        reserve(Integer.BYTES);
        LittleEndian.putInt(bytes, size, value);
        size += Integer.BYTES;
        return this;
    }

    public ByteWriter i64(long value) {
        reserve(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += Long.BYTES;
        return this;
    }

    /** The first {@code count} bytes of what {@link #i64} writes. */
    public ByteWriter lowBytes(long value, int count) {
        reserve(Long.BYTES);
        LittleEndian.putLong(bytes, size, value);
        size += count;
        return this;
    }

    /** Like {@link #raw}, and quicker for up to eight bytes. */
    public ByteWriter fewBytes(byte[] source, int offset, int length) {
        return length <= Long.BYTES && source.length - offset >= Long.BYTES
                ? lowBytes(LittleEndian.getLong(source, offset), length)
                : raw(source, offset, length);
    }

    /** Seven bits a byte, low bits first. A negative value takes ten bytes. */
    public ByteWriter varint(long value) {
        reserve(10);
        if (!VarintWords.fits(value)) {
            return varintByBytes(value);
        }
        long word = VarintWords.of(value);
        LittleEndian.putLong(bytes, size, word);
        size += VarintWords.length(word);
        return this;
    }

    /** Like {@link #varint}, and quicker if nearly all values are below 128. */
    public ByteWriter smallVarint(int value) {
        return value >>> (Byte.SIZE - 1) == 0 ? u8(value) : varint(value);
    }

    private ByteWriter varintByBytes(long value) {
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    /** How many bytes {@link #varint} writes. */
    public static int varintBytes(long value) {
        return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    /** A varint that is short for values near zero on either side. */
    public ByteWriter zigzag(long value) {
        return varint((value << 1) ^ (value >> 63));
    }

    /** The bytes alone, with no length. */
    public static int varintSize(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    public ByteWriter raw(byte[] source, int offset, int length) {
        reserve(length);
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
        return this;
    }

    public ByteWriter raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    /** A length, then the bytes. */
    public ByteWriter blob(byte[] source) {
        return varint(source.length).raw(source);
    }

    /** A {@link #blob} of the reader's remaining bytes. The reader stays where it is. */
    public ByteWriter nested(ByteReader source) {
        return varint(source.remaining()).raw(source.array(), source.position(), source.remaining());
    }

    public ByteWriter string(String value) {
        return blob(value.getBytes(UTF_8));
    }

    public ByteWriter strings(Collection<String> values) {
        return list(values, (value, _) -> string(value));
    }

    public ByteWriter optionalString(@Nullable String value) {
        return optional(value, (present, _) -> string(present));
    }

    public <T> ByteWriter list(Collection<T> items, BiConsumer<T, ByteWriter> writeItem) {
        varint(items.size());
        items.forEach(item -> writeItem.accept(item, this));
        return this;
    }

    public <T> ByteWriter optional(@Nullable T item, BiConsumer<T, ByteWriter> writeItem) {
        bool(item != null);
        if (item != null) {
            writeItem.accept(item, this);
        }
        return this;
    }

    /** Lets a value write itself in the middle of a chain. */
    public ByteWriter add(Consumer<ByteWriter> value) {
        value.accept(this);
        return this;
    }

    /** Reads what has been written so far, in place. */
    public ByteReader reader() {
        return new ByteReader(bytes, 0, size);
    }

    public int size() {
        return size;
    }

    /** The backing array, valid until the next write. Only the first {@link #size} bytes count. */
    public byte[] array() {
        return bytes;
    }

    /** Cuts the content back, or takes in bytes written straight into {@link #array} after {@link #reserve}. */
    public void resize(int newSize) {
        size = newSize;
    }

    /** Empties it, and gives up its array if that is larger than this. */
    public void clear(int keptBytesMax) {
        size = 0;
        if (bytes.length > keptBytesMax) {
            bytes = new byte[0];
        }
    }

    public void reserve(int moreBytes) {
        if (moreBytes > bytes.length - size) {
            grow(moreBytes);
        }
    }

    /** Apart, so that the compiler does not copy it into every write. */
    private void grow(int moreBytes) {
        int needed = size + moreBytes + moreBytes / SLACK_ONE_IN;
        int capacity = Math.max(needed, bytes.length * 2);
        bytes = Arrays.copyOf(bytes, capacity);
    }

    /** What has been written and then the reader's remaining bytes, which are copied only once. */
    public byte[] followedBy(ByteReader rest) {
        byte[] joined = Arrays.copyOf(bytes, size + rest.remaining());
        System.arraycopy(rest.array(), rest.position(), joined, size, rest.remaining());
        return joined;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }
}
