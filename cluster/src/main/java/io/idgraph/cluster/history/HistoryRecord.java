package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What happened to a tenant over some consecutive positions.
 *
 * @param weight how much of the retention limit it uses
 */
public record HistoryRecord(int tenant, long lastPosition, int weight, ByteReader content) {
    public static HistoryRecord read(ByteReader in) {
        return new HistoryRecord(in.smallVarint(), in.varint(), in.smallVarint(), in.nested());
    }

    public void writeTo(ByteWriter out) {
        out.varint(tenant).varint(lastPosition).varint(weight).varint(content.remaining());
        out.raw(content.array(), content.position(), content.remaining());
    }
}
