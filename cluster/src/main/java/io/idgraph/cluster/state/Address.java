package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A tenant on a shard. Every call of the data path starts with one. */
public record Address(int shard, int tenant) {
    public static Address read(ByteReader in) {
        return new Address(in.smallVarint(), in.smallVarint());
    }

    public ByteWriter request() {
        return writeTo(new ByteWriter());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(shard).varint(tenant);
    }
}
