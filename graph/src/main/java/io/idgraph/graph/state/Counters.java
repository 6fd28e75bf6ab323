package io.idgraph.graph.state;

import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The numbers that a tenant gives out, and its totals. */
public final class Counters {
    /** The position of the newest entry in the log. */
    public long position;
    /** How many were ever created, which is the age of the next. */
    public long identifiers;

    public long removedIdentifiers;

    /** The position of the newest entry that removed one, or 0. */
    public long lastRemoval;

    /** The position at which a horizon, a floor or a suppression last changed, or 0. Together they are the tenant's <i>bars</i>. */
    public long barsChangedAt;

    /** No horizon or floor is above this time. */
    long highestBar = Marks.NONE;

    public long profiles;
    public long heldPairs;

    long lastId;
    private long lastHandle;

    /** See {@code Prefetch}. */
    public long prefetch() {
        return position + highestBar + lastHandle;
    }

    public long newId() {
        return ++lastId;
    }

    /** Gives the first of this many in a row. */
    public long newIds(int count) {
        lastId += count;
        return lastId - count + 1;
    }

    public long newHandle(boolean giant) {
        return ++lastHandle << 1 | (giant ? 1 : 0);
    }

    /** The ID that {@link #newId} will give after this many others. */
    public long comingId(int others) {
        return lastId + 1 + others;
    }

    public long comingHandle(int others) {
        return (lastHandle + 1 + others) << 1;
    }

    /** The handle that a profile must change to when it becomes a giant, or stops being one. */
    public static long handleAcrossGiantLine(long handle) {
        return handle ^ 1;
    }

    void noteBar(long ts, long changedAt) {
        highestBar = Math.max(highestBar, ts);
        barsChangedAt = Math.max(barsChangedAt, changedAt);
    }

    public void writeTo(ByteWriter out) {
        out.varint(position).varint(identifiers).varint(profiles).varint(heldPairs);
        out.varint(lastId).varint(lastHandle);
    }

    public void restore(ByteReader in) {
        position = in.varint();
        identifiers = in.varint();
        profiles = in.varint();
        heldPairs = in.varint();
        lastId = in.varint();
        lastHandle = in.varint();
    }
}
