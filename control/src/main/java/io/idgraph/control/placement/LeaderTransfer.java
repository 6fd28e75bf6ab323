package io.idgraph.control.placement;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Tells a shard's leader to pass the leadership to another replica. */
public record LeaderTransfer(int shard, String to) {
    public static LeaderTransfer read(ByteReader in) {
        return new LeaderTransfer(in.smallVarint(), in.string());
    }

    public void writeTo(ByteWriter out) {
        out.varint(shard).string(to);
    }
}
