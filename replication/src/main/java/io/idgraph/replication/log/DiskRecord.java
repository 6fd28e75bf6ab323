package io.idgraph.replication.log;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What the log says of the disk as a whole. */
final class DiskRecord {
    final Runs runs = new Runs();

    long incarnation;

    /** Segments before this one were deleted on purpose. */
    long firstSegment;

    DiskRecord(long incarnation) {
        this.incarnation = incarnation;
    }

    void write(ByteWriter out) {
        out.constant(RecordKind.DISK).i64(incarnation).varint(firstSegment);
    }

    void read(ByteReader in) {
        incarnation = in.i64();
        firstSegment = in.varint();
    }
}
