package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;

/** A record kept as an object, because decoding it for each use would cost too much. */
public interface LargeRecord {
    /** Writes the bytes that this object stands for. */
    void writeTo(ByteWriter out);

    /** Roughly the memory it takes. */
    long bytes();
}
