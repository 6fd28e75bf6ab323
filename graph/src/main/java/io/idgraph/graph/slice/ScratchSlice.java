package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A slice that holds only what an epoch reads, and records what is written to it.
 *
 * <p>A profile or ID is written whole, so only its last state counts. Index entries and bucket entries share their
 * key with others that may not have been read, so their writes are kept as changes.
 */
public final class ScratchSlice extends Slice {
    public static final int MUTATIONS_PER_STEP = 512;

    private final LongLinkedOpenHashSet writtenProfiles;
    private final LongLinkedOpenHashSet markedProfiles = new LongLinkedOpenHashSet();
    private final LongLinkedOpenHashSet writtenIds;
    private final IndexChanges indexChanges = new IndexChanges();
    /** Each is a key and a nested mutation. */
    private final ByteWriter entryChanges = new ByteWriter();

    private final LongArrayList handles = new LongArrayList();
    private int entryChangeCount;
    private final WriteWatcher recorder = new WriteWatcher() {
        @Override
        public void beforeWrite(Table table, long key) {
            record(table, key);
        }

        @Override
        public void beforeMarksChange(long profileKey) {
            markedProfiles.add(profileKey);
        }
    };

    /** The number of events that will go through the rules only sets the first size of the tables. */
    public ScratchSlice(Keys keys, Memory memory, int events) {
        super(keys, memory);
        writtenProfiles = new LongLinkedOpenHashSet(events);
        writtenIds = new LongLinkedOpenHashSet(events / 2);
        store.expect(Table.INDEX, 0, Keys.END, 2 * events);
        store.expect(Table.PROFILES, 0, Keys.END, events);
        store.expect(Table.IDS, 0, Keys.END, events / 2);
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
        indexChanges.add(key, handle);
    }

    @Override
    public void removeFromIndex(long key, long handle) {
        super.removeFromIndex(key, handle);
        indexChanges.remove(key, handle);
    }

    @Override
    public void moveInIndex(long key, long fromHandle, long toHandle) {
        // The read set has every key that the epoch can look up, so most members of a large profile need no entry here.
        indexEntries(key, handles);
        if (handles.contains(fromHandle)) {
            super.removeFromIndex(key, fromHandle);
            super.addToIndex(key, toHandle);
        }
        indexChanges.remove(key, fromHandle);
        indexChanges.add(key, toHandle);
    }

    @Override
    void setEntry(Table table, long key, byte[] name, byte @Nullable [] value) {
        super.setEntry(table, key, name, value);
        ByteWriter mutation = new ByteWriter();
        Mutations.setEntry(mutation, table, key, name, value);
        entryChanges.i64(key).blob(mutation.toBytes());
        entryChangeCount++;
    }

    /** Steps that, run in order, write the effect of all writes, each mutation to the stream that its key belongs in. */
    public List<Runnable> effects(LongFunction<ByteWriter> streamOfKey) {
        List<Runnable> steps = new ArrayList<>();
        addSteps(steps, indexChanges.size(), i -> indexChanges.writeMutation(i, streamOfKey));
        addLastStates(steps, Table.PROFILES, writtenProfiles, streamOfKey);
        long[] marked = markedProfiles
                .longStream()
                .filter(key -> !writtenProfiles.contains(key))
                .toArray();
        addSteps(steps, marked.length, i -> {
            ByteWriter stream = streamOfKey.apply(marked[i]);
            int start = stream.size();
            copyTo(stream, Table.PROFILES, marked[i]);
            Mutations.noteOnlyMarksChanged(stream, start);
        });
        addLastStates(steps, Table.IDS, writtenIds, streamOfKey);
        ByteReader changes = new ByteReader(entryChanges.array(), 0, entryChanges.size());
        addSteps(steps, entryChangeCount, _ -> streamOfKey.apply(changes.i64()).raw(changes.blob()));
        return steps;
    }

    /** Saves the content and what has been recorded, for {@link #read}. */
    public void writeTo(ByteWriter out) {
        try (Scan scan = scan()) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                out.bool(true).blob(chunk);
            }
        }
        out.bool(false);
        writtenProfiles.addAll(markedProfiles);
        out.list(writtenProfiles, (key, to) -> to.i64(key));
        out.list(writtenIds, (key, to) -> to.i64(key));
        indexChanges.writeTo(out);
        out.blob(entryChanges.toBytes());
    }

    public static ScratchSlice read(ByteReader in, Keys keys, Memory memory) {
        ScratchSlice slice = new ScratchSlice(keys, memory, 0);
        while (in.bool()) {
            slice.load(in.nested());
        }
        slice.writtenProfiles.addAll(in.list(ByteReader::i64));
        slice.writtenIds.addAll(in.list(ByteReader::i64));
        slice.indexChanges.read(in);
        for (ByteReader changes = in.nested(); changes.hasMore(); slice.entryChangeCount++) {
            slice.entryChanges.i64(changes.i64()).blob(changes.blob());
        }
        return slice;
    }

    private void record(Table table, long key) {
        if (table == Table.PROFILES) {
            writtenProfiles.add(key);
        } else if (table == Table.IDS) {
            writtenIds.add(key);
        }
    }

    private void addLastStates(
            List<Runnable> steps, Table table, LongLinkedOpenHashSet keys, LongFunction<ByteWriter> streamOfKey) {
        Entries written = new Entries();
        keys.forEach((long key) -> written.add(key, 0));
        addSteps(steps, written.size(), i -> {
            store.touchNext(table, written, i);
            long key = written.key(i);
            if (contains(table, key)) {
                copyTo(streamOfKey.apply(key), table, key);
            } else {
                Mutations.delete(streamOfKey.apply(key), table, key);
            }
        });
    }

    private static void addSteps(List<Runnable> steps, int mutations, IntConsumer write) {
        for (int first = 0; first < mutations; first += MUTATIONS_PER_STEP) {
            int from = first;
            int to = Math.min(mutations, first + MUTATIONS_PER_STEP);
            steps.add(() -> {
                for (int i = from; i < to; i++) {
                    write.accept(i);
                }
            });
        }
    }
}
