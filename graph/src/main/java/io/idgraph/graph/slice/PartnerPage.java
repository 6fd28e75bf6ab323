package io.idgraph.graph.slice;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Names a page of one member's held partners. Each partner is an entry of its own, so the rules add and remove them
 * without reading the page.
 *
 * @param age the member's, since others may share its key
 */
public record PartnerPage(long memberKey, long age, long number) {
    private static final byte[] NOTHING = {};

    public static PartnerPage read(ByteReader in) {
        return new PartnerPage(in.i64(), in.varint(), in.varint());
    }

    public void writeTo(ByteWriter out) {
        out.i64(memberKey).varint(age).varint(number);
    }

    public long key(Keys keys) {
        return keys.pair(memberKey, number);
    }

    public void add(Slice slice, Identifier partner) {
        slice.setEntry(Table.HELD, key(slice.keys()), nameOf(partner), NOTHING);
    }

    public void remove(Slice slice, Identifier partner) {
        slice.setEntry(Table.HELD, key(slice.keys()), nameOf(partner), null);
    }

    /** In their canonical spellings. */
    public List<Identifier> partnersIn(Slice slice) {
        List<Identifier> partners = new ArrayList<>();
        Bucket.forEach(slice.store.read(Table.HELD, key(slice.keys())), (name, _) -> {
            ByteReader in = new ByteReader(name);
            if (in.varint() == age && in.varint() == number) {
                partners.add(Identifier.read(in));
            }
        });
        return partners;
    }

    private byte[] nameOf(Identifier partner) {
        return new ByteWriter()
                .varint(age)
                .varint(number)
                .raw(partner.canonical().packed())
                .toBytes();
    }
}
