package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import java.util.Objects;

/** Records of bytes that are too long for a cell, in parts that each fill one. Nothing of them is on the Java heap. */
final class LongRecords {
    private static final int PART_BYTES = CellStack.LARGEST_BYTES - Long.BYTES;

    /** For each record, the number of its first part and its length. Its other parts have the next numbers. */
    private final RecordTable heads;

    private final RecordTable parts;
    private final RecordView head = new RecordView();
    private long nextPart;

    LongRecords(Memory memory) {
        heads = new RecordTable(memory);
        parts = new RecordTable(memory);
    }

    long bytes() {
        return heads.bytes() + parts.bytes();
    }

    /** Appends the bytes of a record that exists. */
    void read(long key, ByteWriter out) {
        find(key);
        out.reserve(length());
        for (long part = firstPart(), end = endPart(); part < end; part++) {
            parts.read(Keys.permute(part), out);
        }
    }

    void put(long key, byte[] source, int offset, int length) {
        delete(key);
        heads.put(key, new ByteWriter(2 * Long.BYTES).i64(nextPart).i64(length).array(), 0, 2 * Long.BYTES);
        for (int done = 0; done < length; done += PART_BYTES) {
            parts.put(Keys.permute(nextPart++), source, offset + done, Math.min(PART_BYTES, length - done));
        }
    }

    void patch(long key, int at, byte[] source, int offset, int length) {
        find(key);
        Objects.checkFromIndexSize(at, length, length());
        for (int done = 0; done < length; ) {
            int inPart = (at + done) % PART_BYTES;
            int count = Math.min(PART_BYTES - inPart, length - done);
            parts.patch(Keys.permute(firstPart() + (at + done) / PART_BYTES), inPart, source, offset + done, count);
            done += count;
        }
    }

    void delete(long key) {
        if (heads.view(key, head)) {
            for (long part = firstPart(), end = endPart(); part < end; part++) {
                parts.delete(Keys.permute(part));
            }
            heads.delete(key);
        }
    }

    void clear() {
        heads.clear();
        parts.clear();
    }

    private void find(long key) {
        if (!heads.view(key, head)) {
            throw new IllegalStateException("a long record is missing");
        }
    }

    private long firstPart() {
        return head.word(0);
    }

    private long endPart() {
        return firstPart() + Math.ceilDiv(length(), PART_BYTES);
    }

    private int length() {
        return (int) head.word(Long.BYTES);
    }
}
