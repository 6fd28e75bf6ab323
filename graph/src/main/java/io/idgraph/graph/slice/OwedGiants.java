package io.idgraph.graph.slice;

import io.idgraph.graph.profile.LongFormWriter;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.RecordVisitor;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The giants whose turn in a {@link SliceScan} has come. Writing one out can take 70 ms, so it goes in steps. */
final class OwedGiants {
    private static final int ITEMS_PER_STEP_MAX = 1 << 14;

    private final Store store;

    /** Null until the copy begins, so that the giant can leave the heap meanwhile. */
    private final Long2ObjectLinkedOpenHashMap<@Nullable Copy> byKey = new Long2ObjectLinkedOpenHashMap<>(0);

    private record Copy(ByteWriter record, BooleanSupplier advance) {}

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
        boolean isGiant = store.keepsBigProfilesLive && store.profiles().isGiant(key);
        if (isGiant) {
            byKey.put(key, null);
        }
        return isGiant;
    }

    /** Returns whether the key is owed no longer. The step that completes its record hands that over. */
    boolean copySome(long key, RecordVisitor taker) {
        if (!byKey.containsKey(key)) {
            return true;
        }
        Copy copy = Objects.requireNonNullElseGet(byKey.get(key), () -> beginCopy(key));
        if (!copy.advance.getAsBoolean()) {
            byKey.put(key, copy);
            return false;
        }
        byKey.remove(key);
        taker.visit(key, copy.record.array(), 0, copy.record.size());
        return true;
    }

    void clear() {
        byKey.clear();
    }

    private Copy beginCopy(long key) {
        ByteWriter record = new ByteWriter(0);
        if (store.profiles().live(key) instanceof Profile giant && giant.isGiant()) {
            var writer = new LongFormWriter(giant, record);
            return new Copy(record, () -> writer.advance(Math.min(ITEMS_PER_STEP_MAX, giant.size())));
        }
        return new Copy(record, () -> store.profiles().read(key, record));
    }
}
