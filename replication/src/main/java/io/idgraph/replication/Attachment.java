package io.idgraph.replication;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * A file of chunks that is written once, and that checkpoints name in place of copying it. The frames of chunks are
 * followed by one with the state machine's summary of them.
 */
public record Attachment(String name, long salt, long summaryOffset) {
    public static Attachment read(ByteReader in) {
        return new Attachment(in.string(), in.i64(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.string(name).i64(salt).varint(summaryOffset);
    }
}
