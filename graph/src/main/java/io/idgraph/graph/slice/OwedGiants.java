package io.idgraph.graph.slice;

import io.idgraph.graph.profile.LongFormWriter;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.RecordVisitor;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The giants whose turn in a {@link SliceScan} has come. Writing one out can take 70 ms, so it goes in steps. */
final class OwedGiants {
    private static final int ITEMS_PER_STEP_MAX = 1 << 14;

    private final Store store;
    private final Long2ObjectLinkedOpenHashMap<Copy> byKey = new Long2ObjectLinkedOpenHashMap<>(0);

    private static final class Copy {
        final Profile giant;
        final ByteWriter record = new ByteWriter(0);

        @Nullable
        LongFormWriter writer;

        Copy(Profile giant) {
            this.giant = giant;
        }

        boolean advance(int items) {
            writer = writer == null ? new LongFormWriter(giant, record) : writer;
            return writer.advance(items);
        }
    }

    OwedGiants(Store store) {
        this.store = store;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    long firstKey() {
        return byKey.firstLongKey();
    }

    /** Returns whether the key has a giant, which is then owed. */
    boolean addIfGiant(long key) {
        if (store.keepsBigProfilesLive && store.profiles().live(key) instanceof Profile profile && profile.isGiant()) {
            byKey.put(key, new Copy(profile));
            return true;
        }
        return false;
    }

    /** Returns whether the key is owed no longer. The step that completes its record hands that over. */
    boolean copySome(long key, RecordVisitor taker) {
        Copy copy = byKey.get(key);
        if (copy == null) {
            return true;
        }
        if (!copy.advance(Math.min(ITEMS_PER_STEP_MAX, copy.giant.size()))) {
            return false;
        }
        byKey.remove(key);
        taker.visit(key, copy.record.array(), 0, copy.record.size());
        return true;
    }

    void clear() {
        byKey.clear();
    }
}
