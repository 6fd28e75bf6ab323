package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A slice that holds only what an epoch reads, and records what is written to it.
 *
 * <p>A profile or ID is written whole, so only its last state counts. Index entries and bucket entries share their
 * key with others that may not have been read, so their writes are kept as changes.
 */
public final class ScratchSlice extends Slice {
    private static final int REMOVED = 1;

    private final LongLinkedOpenHashSet writtenProfiles = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet writtenIds = new LongLinkedOpenHashSet();
    /** Each value is a handle, shifted to make room for {@link #REMOVED}. */
    private final Entries indexChanges = new Entries();
    /** Each is a key and a nested mutation. */
    private final ByteWriter entryChanges = new ByteWriter();

    private final WriteWatcher recorder = (table, key) -> {
        if (table == Table.PROFILES) {
            writtenProfiles.add(key);
        } else if (table == Table.IDS) {
            writtenIds.add(key);
        }
    };

    public ScratchSlice(Keys keys, Memory memory) {
        super(keys, memory);
        watch(recorder);
    }

    /** Takes in part of the read set, which is not recorded. */
    public void load(ByteReader mutations) {
        unwatch(recorder);
        apply(mutations);
        watch(recorder);
    }

    @Override
    public void addToIndex(long key, long handle) {
        super.addToIndex(key, handle);
        indexChanges.add(key, handle << 1);
    }

    @Override
    public void removeFromIndex(long key, long handle) {
        super.removeFromIndex(key, handle);
        indexChanges.add(key, handle << 1 | REMOVED);
    }

    @Override
    public void moveInIndex(long key, long fromHandle, long toHandle) {
        removeFromIndex(key, fromHandle);
        addToIndex(key, toHandle);
    }

    @Override
    void setEntry(Table table, long key, byte[] name, byte @Nullable [] value) {
        super.setEntry(table, key, name, value);
        ByteWriter mutation = new ByteWriter();
        Mutations.setEntry(mutation, table, key, name, value);
        entryChanges.i64(key).blob(mutation.toBytes());
    }

    /** Writes the net effect of all writes, each mutation to the stream that its key belongs in. */
    public void writeEffects(LongFunction<ByteWriter> streamOfKey) {
        writeIndexEffects(streamOfKey);
        writtenProfiles.forEach((long key) -> writeLastState(streamOfKey.apply(key), Table.PROFILES, key));
        writtenIds.forEach((long key) -> writeLastState(streamOfKey.apply(key), Table.IDS, key));
        ByteReader changes = new ByteReader(entryChanges.array(), 0, entryChanges.size());
        while (changes.hasMore()) {
            streamOfKey.apply(changes.i64()).raw(changes.blob());
        }
    }

    /** Saves the content and what has been recorded, for {@link #read}. */
    public void writeTo(ByteWriter out) {
        try (Scan scan = scan()) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                out.bool(true).blob(chunk);
            }
        }
        out.bool(false);
        out.list(writtenProfiles, (key, to) -> to.i64(key));
        out.list(writtenIds, (key, to) -> to.i64(key));
        out.varint(indexChanges.size());
        for (int i = 0; i < indexChanges.size(); i++) {
            out.i64(indexChanges.key(i)).varint(indexChanges.value(i));
        }
        out.blob(entryChanges.toBytes());
    }

    public static ScratchSlice read(ByteReader in, Keys keys, Memory memory) {
        ScratchSlice slice = new ScratchSlice(keys, memory);
        while (in.bool()) {
            slice.load(in.nested());
        }
        slice.writtenProfiles.addAll(in.list(ByteReader::i64));
        slice.writtenIds.addAll(in.list(ByteReader::i64));
        for (int left = in.count(); left > 0; left--) {
            slice.indexChanges.add(in.i64(), in.varint());
        }
        slice.entryChanges.raw(in.blob());
        return slice;
    }

    /** Sorting brings the changes to one entry together, and an addition cancels a removal. */
    private void writeIndexEffects(LongFunction<ByteWriter> streamOfKey) {
        indexChanges.sort();
        int i = 0;
        while (i < indexChanges.size()) {
            long key = indexChanges.key(i);
            long handle = indexChanges.value(i) >>> 1;
            int net = 0;
            for (;
                    i < indexChanges.size() && indexChanges.key(i) == key && indexChanges.value(i) >>> 1 == handle;
                    i++) {
                net += (indexChanges.value(i) & REMOVED) == 0 ? 1 : -1;
            }
            for (; net > 0; net--) {
                Mutations.addToIndex(streamOfKey.apply(key), key, handle);
            }
            for (; net < 0; net++) {
                Mutations.removeFromIndex(streamOfKey.apply(key), key, handle);
            }
        }
    }

    private void writeLastState(ByteWriter out, Table table, long key) {
        if (store.records(table).contains(key)) {
            copyTo(out, table, key);
        } else {
            Mutations.delete(out, table, key);
        }
    }
}
