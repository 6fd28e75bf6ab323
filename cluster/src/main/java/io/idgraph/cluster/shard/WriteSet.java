package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** One slice's part of an epoch, and the tenant's position at the end of that epoch. */
record WriteSet(long position, boolean losesRange, ByteReader mutations) {
    static WriteSet read(ByteReader in) {
        return new WriteSet(in.varint(), in.bool(), in);
    }

    static byte[] encode(long position, boolean losesRange, byte[] mutations) {
        return new ByteWriter(mutations.length + 16)
                .varint(position)
                .bool(losesRange)
                .raw(mutations)
                .toBytes();
    }
}
