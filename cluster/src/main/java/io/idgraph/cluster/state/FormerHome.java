package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A shard that ordered the tenant's log up to a position. That part of the log and changes stays with it. */
public record FormerHome(int shard, long throughPosition) {
    public static FormerHome read(ByteReader in) {
        return new FormerHome(in.smallVarint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(shard).varint(throughPosition);
    }
}
