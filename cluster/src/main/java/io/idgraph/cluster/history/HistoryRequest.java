package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Asks for records of about this weight after a position, from the changes or else from the log. */
public record HistoryRequest(boolean changes, long after, long weight) {
    public static HistoryRequest read(ByteReader in) {
        return new HistoryRequest(in.bool(), in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.bool(changes).varint(after).varint(weight);
    }

    public HistoryRequest from(long position) {
        return new HistoryRequest(changes, position, weight);
    }
}
