package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What all of a node's replicas take, and how much of its heap they may. */
public record NodeMemory(Footprint used, long heapBytesMax) {
    public static final NodeMemory EMPTY = new NodeMemory(Footprint.NONE, Long.MAX_VALUE);

    public static NodeMemory read(ByteReader in) {
        return new NodeMemory(Footprint.read(in), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.add(used::writeTo).varint(heapBytesMax);
    }
}
