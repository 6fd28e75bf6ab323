package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Asks for records of about this weight after a position. */
public record HistoryRequest(Feed feed, long after, long weight) {
    /** The ordinal is sent. */
    public enum Feed {
        LOG,
        CHANGES
    }

    public static HistoryRequest read(ByteReader in) {
        return new HistoryRequest(in.constant(Feed.values()), in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.constant(feed).varint(after).varint(weight);
    }

    public HistoryRequest from(long position) {
        return new HistoryRequest(feed, position, weight);
    }
}
