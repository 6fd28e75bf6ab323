package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A tenant as shards know it. The seed travels along, so that no replica depends on the control group. */
public record TenantRef(int id, long seed) {
    public static final int BYTES = Integer.BYTES + Long.BYTES;

    public static TenantRef read(ByteReader in) {
        return new TenantRef(in.i32(), in.i64());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.i32(id).i64(seed);
    }
}
