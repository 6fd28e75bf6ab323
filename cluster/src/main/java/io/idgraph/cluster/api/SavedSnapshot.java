package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A snapshot that has its manifest, and the position of the tenant's log at which it was taken. */
public record SavedSnapshot(SnapshotId id, long position) {
    public static SavedSnapshot read(ByteReader in) {
        return new SavedSnapshot(SnapshotId.read(in), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.add(id::writeTo).varint(position);
    }
}
