package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.Owner;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** An identifier to be found: by its bytes or, if it is an ID's owner, by its age. */
public record Target(long key, @Nullable Identifier identifier, long age) {
    public static Target of(Keys keys, Identifier identifier) {
        return new Target(keys.identifier(identifier.packed()), identifier, 0);
    }

    public static Target of(Owner owner) {
        return new Target(owner.key(), null, owner.age());
    }

    /** Reads what {@link #writeTo} wrote, and returns that member's number or {@code IdentifierList.ABSENT}. */
    static int findIn(Profile profile, ByteReader in) {
        return in.bool() ? profile.members().indexOf(Identifier.read(in)) : profile.memberAged(in.i64(), in.varint());
    }

    void writeTo(ByteWriter out) {
        out.bool(identifier != null);
        if (identifier != null) {
            identifier.writeTo(out);
        } else {
            out.i64(key).varint(age);
        }
    }
}
