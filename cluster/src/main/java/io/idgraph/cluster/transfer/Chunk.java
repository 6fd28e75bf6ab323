package io.idgraph.cluster.transfer;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * A piece of something that one shard sends another, and that may be too large for one log entry.
 *
 * @param serial which write set or which move of the home it is part of; it only rises
 * @param attempt tells one sender's chunks from another's, which may be cut differently
 */
public record Chunk(long serial, long attempt, int index, Ends ends, byte[] bytes) {
    private static final Ends[] ENDS = Ends.values();

    public static Chunk read(ByteReader in) {
        return new Chunk(in.varint(), in.i64(), in.smallVarint(), in.constant(ENDS), in.blob());
    }

    /** Without copying its bytes. */
    public static long serialOf(ByteReader chunk) {
        return chunk.varint();
    }

    public boolean last() {
        return ends == Ends.TRANSFER;
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(serial).i64(attempt).varint(index).constant(ends).blob(bytes);
    }

    /** What ends with a chunk. A home is several arrays, and a very large write set several parts. The ordinal is stored. */
    public enum Ends {
        /** In a write set of version 1 it means nothing. */
        ARRAY,
        TRANSFER,
        NOTHING,
        PART
    }
}
