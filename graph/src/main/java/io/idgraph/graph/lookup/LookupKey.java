package io.idgraph.graph.lookup;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;

/**
 * Where an identifier's entry lies, and which of the entries there is its own. Together they are a fingerprint of 96
 * bits, so no entry needs the identifier's text.
 *
 * @param key the table's key: the published slot, then 32 bits of a keyed hash
 * @param rest 48 more bits of that hash
 */
public record LookupKey(long key, long rest) {

    public static LookupKey read(ByteReader in) {
        return new LookupKey(Mutations.readKey(in), Mutations.readKey(in));
    }

    public void writeTo(ByteWriter out) {
        Mutations.writeKey(out, key);
        Mutations.writeKey(out, rest);
    }

    /** The entry's name among those of its key. */
    public byte[] name() {
        byte[] name = new byte[Mutations.LOOKUP_NAME_BYTES];
        LittleEndian.putInt(name, 0, (int) rest);
        LittleEndian.putInt(name, Short.BYTES, (int) (rest >>> Short.SIZE));
        return name;
    }
}
