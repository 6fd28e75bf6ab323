package io.idgraph.cluster.control.message;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Tells a shard's leader to pass the leadership to another replica. */
public record Handover(int shard, String to) {
    public static Handover read(ByteReader in) {
        return new Handover(in.smallVarint(), in.string());
    }

    public void write(ByteWriter out) {
        out.varint(shard).string(to);
    }
}
