package io.idgraph.cluster.state;

import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The profile IDs that a tenant leaves out after a change of leader. The former leader may have logged writes that
 * were then overwritten. A snapshot of its disk can bring them back, and they then take the IDs in the gap.
 */
public final class IdGap {
    /** More than the 8 MiB of a leader's uncommitted entries can found. There is room for 16 million such gaps. */
    private static final long IDS_PER_LEADER = 1L << 21;

    /** Since the last entry. Each counts, as an overwritten write has left the gaps that were due before it. */
    private long newLeaders;

    /** Where the last gap ends, until the tenant's log has that for a replay. */
    private long unloggedEnd = ProfileIds.NONE;

    public void leaderChanged() {
        newLeaders++;
    }

    long prefetch() {
        return newLeaders + unloggedEnd;
    }

    /** A replay leaves the gaps that its log has, and no others. */
    void cancel() {
        newLeaders = 0;
    }

    /** To be called after any leap, and before an entry runs. */
    void leaveIfDue(Home rules) {
        leaveThrough(rules.lastId() + newLeaders * IDS_PER_LEADER, rules);
        newLeaders = 0;
    }

    public void leaveThrough(long lastId, Home rules) {
        if (lastId > rules.lastId()) {
            rules.skipTo(rules.position(), lastId);
            unloggedEnd = lastId;
        }
    }

    void leapt(Home rules) {
        if (unloggedEnd != ProfileIds.NONE) {
            unloggedEnd = rules.lastId();
        }
    }

    /** The ID counter before the batch that now enters the log, or {@link ProfileIds#NONE} if no gap came first. */
    public long unloggedEnd() {
        return unloggedEnd;
    }

    /** The same, once the batch has ended. */
    public long takeUnloggedEnd() {
        long end = unloggedEnd;
        unloggedEnd = ProfileIds.NONE;
        return end;
    }

    void writeTo(ByteWriter out) {
        out.varint(newLeaders).varint(unloggedEnd);
    }

    void restore(ByteReader in) {
        newLeaders = in.varint();
        unloggedEnd = in.varint();
    }
}
