package io.idgraph.cluster.api;

import io.idgraph.graph.answer.Stats;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A whole tenant's counts at one position. */
public record TenantStats(long asOf, Stats counts) {
    public static TenantStats read(ByteReader in) {
        return new TenantStats(in.varint(), Stats.read(in));
    }

    public void writeTo(ByteWriter out) {
        counts.writeTo(out.varint(asOf));
    }
}
