package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;

/** A record kept as an object while there is room, because decoding it for each use would cost too much. */
public interface LargeRecord {
    /** Writes the bytes that this object stands for. */
    void writeTo(ByteWriter out);

    /** Roughly the heap that it takes. */
    long bytes();

    /** Roughly what {@link #writeTo} writes. It counts as this much, so that no room depends on what is cached. */
    long packedBytes();

    /** Above 0 only for a giant, which is so slow to decode that this much heap is kept for it, even while it is packed. */
    long reservedBytes();
}
