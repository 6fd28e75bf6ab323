package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The first position from which each feed of a tenant is kept whole. */
public record HistoryBounds(long logFrom, long effectiveFrom, long changesFrom) {
    public static HistoryBounds from(long position) {
        return new HistoryBounds(position, position, position);
    }

    public static HistoryBounds read(ByteReader in) {
        return new HistoryBounds(in.varint(), in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(logFrom).varint(effectiveFrom).varint(changesFrom);
    }

    /** For a history that lies on two shards. */
    public HistoryBounds and(HistoryBounds other) {
        return new HistoryBounds(
                Math.max(logFrom, other.logFrom),
                Math.max(effectiveFrom, other.effectiveFrom),
                Math.max(changesFrom, other.changesFrom));
    }
}
