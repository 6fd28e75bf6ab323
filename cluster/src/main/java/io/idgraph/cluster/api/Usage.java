package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a tenant has used: events and lookups so far, and the rest now.
 *
 * @param bytes the memory of one replica
 */
public record Usage(long events, long lookups, long identifiers, long profiles, long bytes) {
    public static Usage read(ByteReader in) {
        return new Usage(in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(events).varint(lookups).varint(identifiers).varint(profiles).varint(bytes);
    }

    /** Of two shards' parts. Both have the counts only while the home moves. */
    Usage with(Usage other) {
        Usage later =
                other.events + other.lookups > events + lookups || events + lookups + identifiers == 0 ? other : this;
        return new Usage(later.events, later.lookups, later.identifiers, later.profiles, bytes + other.bytes);
    }
}
