package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a replica says of itself in a roll call.
 *
 * @param last the end of its log, or the entry that removed it
 * @param members the members as of {@code last}, which may not be committed yet
 * @param isWhole it can build its state machine up to {@code last} without help
 * @param isWitness it runs release 0.5.1, and keeps a peer's parting word
 * @param awaitedWitness the peer that may still keep a parting word from this one's stop under that release
 */
public record ReplicaState(
        int term,
        EntryId last,
        Membership members,
        CommitPoint committed,
        Trust trust,
        boolean isWhole,
        boolean isLeader,
        boolean isWitness,
        @Nullable String awaitedWitness) {
    /** The end of what the group could go on from, were this replica the only one left. */
    public EntryId held() {
        return isWhole ? last : EntryId.NONE;
    }

    public void write(ByteWriter out) {
        last.write(out.varint(term));
        committed.write(members.write(out)).constant(trust).bool(isWhole).bool(isLeader);
        out.bool(isWitness).optionalString(awaitedWitness);
    }

    public static ReplicaState read(ByteReader in) {
        return new ReplicaState(
                in.smallVarint(),
                EntryId.read(in),
                Membership.read(in),
                CommitPoint.read(in),
                in.constant(Trust.values()),
                in.bool(),
                in.bool(),
                in.bool(),
                in.optional(ByteReader::string));
    }
}
