package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/** The content of one log entry. */
public record Entry(int term, Kind kind, byte[] payload) {
    private static final Kind[] KINDS = Kind.values();

    /** Only proposals reach the state machine. */
    public enum Kind {
        PROPOSAL,
        NEW_TERM,
        MEMBERS
    }

    public static Entry of(int term, Membership members) {
        return new Entry(term, Kind.MEMBERS, members.write(new ByteWriter()).toBytes());
    }

    public Membership members() {
        return Membership.read(new ByteReader(payload));
    }

    /** The payload comes last, so that the log can find it again. */
    public void write(ByteWriter out) {
        out.varint(term).constant(kind).blob(payload);
    }

    public static Entry read(ByteReader in) {
        Entry entry = new Entry(in.smallVarint(), in.constant(KINDS), in.blob());
        if (entry.kind == Kind.MEMBERS && entry.members().voters().isEmpty()) {
            throw new MalformedException("a group needs a voter");
        }
        return entry;
    }
}
