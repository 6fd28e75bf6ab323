package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.function.LongFunction;

/**
 * An epoch's additions to and removals from the index, in order. When the same members keep changing profiles, the
 * changes that undo one another are dropped, so a storm of merges and splits does not swell the write set.
 */
final class IndexChanges {
    private static final int REMOVED = 1;
    private static final int FEW_REMOVALS = 1024;

    /** Each value is a handle, shifted to make room for {@link #REMOVED}. */
    private final Entries changes = new Entries();

    private int recentRemovals;
    private long lastRemovedFrom;
    private int recentRuns;
    private int additions;
    private boolean addsToGiant;

    void add(long key, long handle) {
        changes.add(key, handle << 1);
        count(size() - 1);
    }

    void remove(long key, long handle) {
        changes.add(key, handle << 1 | REMOVED);
        recentRuns += handle == lastRemovedFrom ? 0 : 1;
        lastRemovedFrom = handle;
        // One run of removals from one profile, as in a single cut, has little to undo and is not worth a sort.
        if (++recentRemovals > Math.max(FEW_REMOVALS, changes.size() / 3) && recentRuns > 1) {
            cancelOut();
        }
    }

    boolean addsToGiant() {
        return addsToGiant;
    }

    int additions() {
        return additions;
    }

    /** A giant's handle is kept, since nothing else in the epoch shows who has joined a giant. */
    void noteAddition(int i, Long2LongMap handles) {
        if (!isRemoval(i) && !Slice.isGiant(handles.get(changes.key(i)))) {
            handles.put(changes.key(i), handle(i));
        }
    }

    int size() {
        return changes.size();
    }

    /** A removal and the addition that follows it are one mutation, which is written for the addition. */
    void writeMutation(int i, LongFunction<ByteWriter> streamOfKey) {
        long key = changes.key(i);
        if (endsMove(i)) {
            Mutations.moveInIndex(streamOfKey.apply(key), key, handle(i - 1), handle(i));
        } else if (!isRemoval(i)) {
            Mutations.addToIndex(streamOfKey.apply(key), key, handle(i));
        } else if (!endsMove(i + 1)) {
            Mutations.removeFromIndex(streamOfKey.apply(key), key, handle(i));
        }
    }

    void writeTo(ByteWriter out) {
        out.varint(recentRemovals).varint(changes.size());
        for (int i = 0; i < changes.size(); i++) {
            out.i64(changes.key(i)).varint(changes.value(i));
        }
    }

    void restore(ByteReader in) {
        recentRemovals = in.smallVarint();
        for (int left = in.count(); left > 0; left--) {
            changes.add(in.i64(), in.varint());
            count(size() - 1);
        }
    }

    void writeRuns(ByteWriter out) {
        out.varint(lastRemovedFrom).varint(recentRuns);
    }

    void readRuns(ByteReader in) {
        lastRemovedFrom = in.varint();
        recentRuns = in.smallVarint();
    }

    /** Sorting brings the changes to one entry together. */
    private void cancelOut() {
        changes.sort();
        additions = 0;
        addsToGiant = false;
        int kept = 0;
        for (int i = 0; i < changes.size(); ) {
            long key = changes.key(i);
            long handle = handle(i);
            int net = 0;
            for (; i < changes.size() && changes.key(i) == key && handle(i) == handle; i++) {
                net += isRemoval(i) ? -1 : 1;
            }
            for (int left = Math.abs(net); left > 0; left--) {
                changes.set(kept, key, handle << 1 | (net < 0 ? REMOVED : 0));
                count(kept++);
            }
        }
        changes.truncate(kept);
        recentRemovals = 0;
        recentRuns = 0;
    }

    private void count(int i) {
        if (!isRemoval(i)) {
            additions++;
            addsToGiant |= Slice.isGiant(handle(i));
        }
    }

    private boolean endsMove(int i) {
        return i > 0 && i < size() && !isRemoval(i) && isRemoval(i - 1) && changes.key(i) == changes.key(i - 1);
    }

    private long handle(int i) {
        return changes.value(i) >>> 1;
    }

    private boolean isRemoval(int i) {
        return (changes.value(i) & REMOVED) != 0;
    }
}
