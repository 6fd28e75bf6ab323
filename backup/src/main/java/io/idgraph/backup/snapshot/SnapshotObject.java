package io.idgraph.backup.snapshot;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** One object of a snapshot's part. A slice's holds whole mutations, and the home's a row of fragments of its chunks. */
record SnapshotObject(String name, long aboutBytes) {
    static SnapshotObject read(ByteReader in) {
        return new SnapshotObject(in.string(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.string(name).varint(aboutBytes);
    }
}
