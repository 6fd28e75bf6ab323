package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record where it lies, in a cell or an array. A view of a cell must not be used after its table has changed. Reused. */
public final class RecordView {
    private byte @Nullable [] array;

    /** An offset in the array if there is one, and else an address. */
    private long start;

    private int length;

    public RecordView of(byte[] bytes, int offset, int recordLength) {
        array = bytes;
        start = offset;
        length = recordLength;
        return this;
    }

    void ofCell(long address, int recordLength) {
        array = null;
        start = address;
        length = recordLength;
    }

    /** Eight bytes, little-endian. Those past the record's end may be anything. */
    public long word(int at) {
        long from = start + Objects.checkIndex(at, length);
        return array == null ? Native.getLong(from) : LittleEndian.getPadded(array, (int) from);
    }

    /** Stamps still hold afterwards, so it must change no byte that other threads use. */
    public void setWord(int at, long value) {
        long from = start + Objects.checkIndex(at, length - (Long.BYTES - 1));
        if (array == null) {
            Native.putLong(from, value);
        } else {
            LittleEndian.putLong(array, (int) from, value);
        }
    }

    /** Whether these bytes, at least eight, stand at this place. */
    public boolean has(int at, byte[] other, int offset, int count) {
        if (count > length - at) {
            return false;
        }
        int last = count - Long.BYTES;
        long difference = word(at + last) ^ LittleEndian.getLong(other, offset + last);
        for (int i = 0; i < last; i += Long.BYTES) {
            difference |= word(at + i) ^ LittleEndian.getLong(other, offset + i);
        }
        return difference == 0;
    }

    int length() {
        return length;
    }

    /** For a few bytes, which words move faster than a call does. */
    void copyTo(int at, int count, ByteWriter out) {
        for (int i = 0; i < count; i += Long.BYTES) {
            out.lowBytes(word(at + i), Math.min(Long.BYTES, count - i));
        }
    }

    /** With at least eight bytes. The caller must have voided the table's stamps. */
    void overwrite(int at, byte[] source, int offset, int count) {
        int last = count - Long.BYTES;
        for (int i = 0; i < last; i += Long.BYTES) {
            setWord(at + i, LittleEndian.getLong(source, offset + i));
        }
        setWord(at + last, LittleEndian.getLong(source, offset + last));
    }

    public byte[] toBytes() {
        if (array != null) {
            return Arrays.copyOfRange(array, (int) start, (int) start + length);
        }
        byte[] copy = new byte[length];
        Native.read(start, copy, 0, length);
        return copy;
    }
}
