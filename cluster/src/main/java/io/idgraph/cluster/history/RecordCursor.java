package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Walks {@link HistoryRecord}s in place, without allocating. It starts before the first. */
final class RecordCursor {
    private final ByteReader in;
    private int start;
    private long skipped;
    private long previous;
    private long digest;
    private int tenant;
    private long lastPosition;
    private int weight;
    private int contentStart;

    RecordCursor(ByteReader in) {
        this.in = in;
    }

    boolean next() {
        boolean hasMore = in.hasMore();
        if (hasMore) {
            advance();
        }
        return hasMore;
    }

    void advance() {
        start = in.position();
        boolean isLinked = in.skipIf(HistoryRecord.LINKED);
        skipped = isLinked ? in.varint() : 0;
        previous = isLinked ? in.i64() : 0;
        digest = isLinked ? in.i64() : 0;
        tenant = in.smallVarint();
        lastPosition = in.varint();
        weight = in.smallVarint();
        contentStart = in.skip(in.smallVarint());
    }

    int tenant() {
        return tenant;
    }

    long lastPosition() {
        return lastPosition;
    }

    int weight() {
        return weight;
    }

    int contentBytes() {
        return in.position() - contentStart;
    }

    HistoryRecord record() {
        var content = new ByteReader(in.array(), contentStart, contentBytes());
        return new HistoryRecord(tenant, lastPosition, weight, new ChainLink(skipped, previous, digest), content);
    }

    /** With its head. */
    void copyTo(ByteWriter out) {
        out.raw(in.array(), start, in.position() - start);
    }
}
