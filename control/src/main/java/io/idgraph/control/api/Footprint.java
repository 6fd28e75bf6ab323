package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The memory that some data takes, and the part of it that is on the Java heap, which has a limit of its own. */
public record Footprint(long bytes, long heapBytes) {
    public static final Footprint NONE = new Footprint(0, 0);

    public static Footprint read(ByteReader in) {
        return new Footprint(in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(bytes).varint(heapBytes);
    }

    public Footprint plus(Footprint other) {
        return new Footprint(bytes + other.bytes, heapBytes + other.heapBytes);
    }
}
