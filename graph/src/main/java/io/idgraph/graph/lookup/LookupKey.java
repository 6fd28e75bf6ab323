package io.idgraph.graph.lookup;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Where an identifier's entry lies, and which of the entries there is its own. Together they hold a fingerprint of 128
 * secret bits, so no entry needs the identifier's text.
 *
 * @param key the table's key: the published slot, then 32 bits of the fingerprint
 * @param high more of the fingerprint
 * @param low the rest of it
 */
public record LookupKey(long key, long high, int low) {
    public static LookupKey read(ByteReader in) {
        return new LookupKey(Mutations.readKey(in), in.i64(), in.i32());
    }

    public void writeTo(ByteWriter out) {
        Mutations.writeKey(out, key);
        out.i64(high).i32(low);
    }

    /** The entry's name among those of its key. */
    byte[] name() {
        return new ByteWriter(Long.BYTES + Integer.BYTES).i64(high).i32(low).array();
    }
}
