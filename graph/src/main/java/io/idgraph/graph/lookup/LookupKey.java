package io.idgraph.graph.lookup;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Where an identifier's entry lies, and which of the entries there is its own. Together they are a fingerprint of 128
 * bits, so no entry needs the identifier's text.
 *
 * @param key the table's key: the published slot, then 32 bits of a keyed hash
 * @param high more of that hash
 * @param low the rest of it
 */
public record LookupKey(long key, long high, short low) {
    static final int NAME_BYTES = Long.BYTES + Short.BYTES;

    public static LookupKey read(ByteReader in) {
        return new LookupKey(Mutations.readKey(in), in.i64(), (short) (in.u8() | in.u8() << Byte.SIZE));
    }

    public void writeTo(ByteWriter out) {
        Mutations.writeKey(out, key);
        writeName(out);
    }

    /** The entry's name among those of its key. */
    public byte[] name() {
        return writeName(new ByteWriter(NAME_BYTES)).array();
    }

    ByteWriter writeName(ByteWriter out) {
        return out.i64(high).u8(low & 0xFF).u8(low >> Byte.SIZE & 0xFF);
    }
}
