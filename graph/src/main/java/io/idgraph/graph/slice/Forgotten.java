package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** What a slice must know of all that its tenant has forgotten. Each number only rises, so copies can be merged. */
public final class Forgotten {
    private long lastRemoval;
    private long highestGoneId;
    private long repeatsFrom = Long.MIN_VALUE;

    Forgotten() {}

    /** An identifier that has no entry here may have had one up to this position. */
    public long lastRemoval() {
        return lastRemoval;
    }

    /** For an ID that has no record here: whether it has been given out, as all up to a deleted one have. */
    public boolean isGone(long id) {
        return id > 0 && id <= highestGoneId;
    }

    /** Whether a link of this time is above every horizon and floor that could leave out a member. */
    public boolean allowsRepeatAt(long ts) {
        return ts >= repeatsFrom;
    }

    public void refuseRepeatsBelow(long ts) {
        repeatsFrom = Math.max(repeatsFrom, ts);
    }

    /** Writes the mutation that tells another slice, unless there is nothing to tell. */
    public void copyTo(ByteWriter out) {
        if (lastRemoval > 0 || highestGoneId > 0 || repeatsFrom != Long.MIN_VALUE) {
            Mutations.noteForgotten(
                    out,
                    new ByteWriter(32).varint(lastRemoval).varint(highestGoneId).zigzag(repeatsFrom));
        }
    }

    void noteRemoval(long position) {
        lastRemoval = Math.max(lastRemoval, position);
    }

    void noteGone(long id) {
        highestGoneId = Math.max(highestGoneId, id);
    }

    void merge(ByteReader other) {
        noteRemoval(other.varint());
        noteGone(other.varint());
        refuseRepeatsBelow(other.zigzag());
    }
}
