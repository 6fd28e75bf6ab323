package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Knows a tenant's latest links by their IDs, as a set-associative cache of 32-bit hashes at the home. It has a place for
 * each of the tenant's identifiers, within bounds. See journal/lookalike-events.md.
 */
final class RecentLinks {
    /** The home's slice has no pages of partners. */
    private static final Table SETS = Table.HELD;

    private static final int PER_SET = 16;
    private static final int SETS_MIN = 1 << 10;
    private static final int SETS_MAX = 1 << 20;

    private final ByteWriter changed = new ByteWriter();

    /** Remembers the link, and returns whether one with its ID and identifiers had come before. */
    boolean add(Home home, EventCursor link) {
        Slice kept = home.giants();
        long hash = kept.keys().hash(link.array(), link.idOffset(), link.identifierOffset(link.identifierCount()));
        int tag = (int) (hash >>> Integer.SIZE);
        int sets = Integer.highestOneBit(Math.clamp(2 * home.counts().identifiers() / PER_SET, SETS_MIN, SETS_MAX));
        long key = keyOf(kept, hash, sets);
        ByteReader set = kept.record(SETS, key);
        changed.resize(0);
        changed.i32(tag).raw(set.array(), set.position(), Math.min(set.remaining(), (PER_SET - 1) * Integer.BYTES));
        if (has(set, tag)) {
            return true;
        }
        kept.putRecord(SETS, key, changed);
        long keyBeforeGrowth = keyOf(kept, hash, Math.max(SETS_MIN, sets / 2));
        return keyBeforeGrowth != key && has(kept.record(SETS, keyBeforeGrowth), tag);
    }

    private static long keyOf(Slice kept, long hash, int sets) {
        return kept.keys().id(hash & (sets - 1));
    }

    private static boolean has(ByteReader set, int tag) {
        while (set.hasMore()) {
            if (set.i32() == tag) {
                return true;
            }
        }
        return false;
    }
}
