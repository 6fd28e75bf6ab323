package io.idgraph.graph.result;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** How many identifiers, profiles and held pairs a tenant has. */
public record Counts(long identifiers, long profiles, long held) {
    public static Counts read(ByteReader in) {
        return new Counts(in.varint(), in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(identifiers).varint(profiles).varint(held);
    }
}
