package io.idgraph.replication.model;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What a replica can do for its group right now.
 *
 * @param held the end of the log that it really has and can build its state from; its standing may claim more
 */
public record Presence(ReplicaState standing, EntryId held, boolean isAdmitted) {
    public ByteWriter write(ByteWriter out) {
        standing.write(out);
        return held.write(out).bool(isAdmitted);
    }

    public static Presence read(ByteReader in) {
        return new Presence(ReplicaState.read(in), EntryId.read(in), in.bool());
    }
}
