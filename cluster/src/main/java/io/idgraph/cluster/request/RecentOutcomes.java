package io.idgraph.cluster.request;

import io.idgraph.graph.rules.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The newest outcomes of all tenants on a node, for answering a request that is sent again. They lie in two buffers
 * that take turns, so an idle tenant pins no memory and the garbage collector has nothing to trace.
 */
public final class RecentOutcomes {
    static final long NONE = -1;

    /** Most outcomes take one byte, so this outlasts an election at the highest rate that a node reaches. */
    private static final int BUFFER_BYTES = 6 << 20;

    private ByteWriter older = new ByteWriter();
    private ByteWriter newer = new ByteWriter();
    private long newerStart;

    /** Returns the key to find them by. */
    long keep(@Nullable Outcomes outcomes) {
        if (outcomes == null) {
            return NONE;
        }
        if (newer.size() >= BUFFER_BYTES) {
            newerStart += newer.size();
            ByteWriter reused = older;
            older = newer;
            newer = reused;
            newer.resize(0);
        }
        long key = newerStart + newer.size();
        outcomes.writeTo(newer);
        return key;
    }

    /** Null once newer ones have taken their room. */
    @Nullable
    Outcomes find(long key) {
        long olderStart = newerStart - older.size();
        if (key < olderStart) {
            return null;
        }
        ByteReader in = (key < newerStart ? older : newer).reader();
        in.skip((int) (key - (key < newerStart ? olderStart : newerStart)));
        return Outcomes.read(in);
    }
}
