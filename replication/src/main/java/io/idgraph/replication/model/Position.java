package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A committed entry and the group's members as of that entry. */
public record Position(EntryId entry, Membership members) {
    public static final Position NONE = new Position(EntryId.NONE, Membership.NONE);

    public long index() {
        return entry.index();
    }

    public ByteWriter write(ByteWriter out) {
        return members.write(entry.write(out));
    }

    public static Position read(ByteReader in) {
        return new Position(EntryId.read(in), Membership.read(in));
    }
}
