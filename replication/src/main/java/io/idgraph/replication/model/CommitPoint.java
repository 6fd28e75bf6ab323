package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A committed entry and the group's members as of that entry. */
public record CommitPoint(EntryId entry, Membership members) {
    public static final CommitPoint NONE = new CommitPoint(EntryId.NONE, Membership.NONE);

    public long index() {
        return entry.index();
    }

    public ByteWriter write(ByteWriter out) {
        return members.write(entry.write(out));
    }

    public static CommitPoint read(ByteReader in) {
        return new CommitPoint(EntryId.read(in), Membership.read(in));
    }
}
