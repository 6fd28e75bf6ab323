package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a replica says of itself in a roll call.
 *
 * @param members the members as of {@code last}, which may not be committed yet
 */
public record ReplicaState(int term, EntryId last, Membership members, CommitPoint committed, Doubt doubt) {
    /** The one with the more up-to-date log, or else the one that knows more of it to be committed. */
    public ReplicaState better(ReplicaState other) {
        boolean isBehind =
                last.equals(other.last) ? committed.index() < other.committed.index() : last.isBefore(other.last);
        return isBehind ? other : this;
    }

    public void write(ByteWriter out) {
        last.write(out.varint(term));
        committed.write(members.write(out)).constant(doubt);
    }

    public static ReplicaState read(ByteReader in) {
        return new ReplicaState(
                in.smallVarint(),
                EntryId.read(in),
                Membership.read(in),
                CommitPoint.read(in),
                in.constant(Doubt.values()));
    }
}
