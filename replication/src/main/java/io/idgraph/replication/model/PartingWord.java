package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A random number that a stopping replica saves, and its witness keeps in memory. Each names the other as the peer. */
public record PartingWord(String peer, long value) {
    public static final long NONE = 0;

    public static PartingWord read(ByteReader in) {
        return new PartingWord(in.string(), in.i64());
    }

    public ByteWriter write(ByteWriter out) {
        return out.string(peer).i64(value);
    }
}
