package io.idgraph.graph.epoch;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** So many consecutive events of an epoch, whose batches this lane has saved under this ticket. */
public record LaneShare(int lane, long ticket, int events) {
    static LaneShare read(ByteReader in) {
        return new LaneShare(in.smallVarint(), in.i64(), in.smallVarint());
    }

    void writeTo(ByteWriter out) {
        out.varint(lane).i64(ticket).varint(events);
    }
}
