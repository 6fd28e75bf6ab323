package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** How many of the tasks ever queued automatic repair has dealt with. Applying one twice, or late, does no harm. */
public record RepairProgress(long partsDone, long retriesDone) {
    public static RepairProgress read(ByteReader in) {
        return new RepairProgress(in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(partsDone).varint(retriesDone);
    }
}
