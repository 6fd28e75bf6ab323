package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Asks a feed for records of about this weight after a position. */
public record HistoryRequest(Feed feed, long after, long weight) {
    private static final Feed[] FEEDS = Feed.values();

    public static HistoryRequest read(ByteReader in) {
        return new HistoryRequest(in.constant(FEEDS), in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.constant(feed).varint(after).varint(weight);
    }

    public HistoryRequest from(long position) {
        return new HistoryRequest(feed, position, weight);
    }
}
