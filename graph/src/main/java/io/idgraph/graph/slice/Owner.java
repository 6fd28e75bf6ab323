package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The owner of a public ID: its index key finds candidate profiles, and its age tells it from other members. */
public record Owner(long key, long age) {
    public static Owner read(ByteReader record) {
        return new Owner(Mutations.readKey(record), record.varint());
    }

    public void writeTo(ByteWriter out) {
        Mutations.writeKey(out, key);
        out.varint(age);
    }
}
