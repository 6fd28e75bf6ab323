package io.idgraph.graph.slice;

import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A slice that holds only what an epoch reads, and records what is written to it. It serves the rules and nobody else.
 *
 * <p>A profile is written whole, so only its last state counts. Index entries and bucket entries share their key with
 * others that may not have been read, so their writes are kept as changes. So are IDs, which the rules never read.
 */
public final class ScratchSlice extends Slice {
    private static final int MUTATIONS_PER_STEP = 512;
    private static final int MUTATIONS_PER_WORK = 4;

    /** Only erasures read these, and they walk the pair table for what is missing. A giant's block files far more. */
    private static final int PARTNER_PAGES_MAX = 1024;

    private final ScratchProfiles profiles;
    private final IndexChanges indexChanges = new IndexChanges();
    // Apart, since a slice applies a run of mutations to one table faster.
    private final Pending idChanges;
    private final Pending entryChanges;
    private final LongArrayList handles = new LongArrayList();
    private final ByteWriter mutation = new ByteWriter();

    /**
     * @param events how many will go through the rules. It only sets the first size of the tables
     * @param partBytes the size of the parts in which writes leave the heap, if there are many
     */
    public ScratchSlice(Keys keys, Memory memory, int events, int partBytes) {
        super(keys, memory);
        profiles = new ScratchProfiles(keys, memory, events, partBytes);
        idChanges = new Pending(partBytes);
        entryChanges = new Pending(partBytes);
        store.expect(Table.INDEX, 0, Keys.END, 2 * events);
    }

    /** Takes in part of the read set, which is not recorded. The array is kept. */
    public void load(ByteReader mutations) {
        MutationRunner.applyApartFromProfiles(mutations, store, profiles);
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
    public void deleteId(long counter) {
        long key = keys().id(counter);
        Mutations.delete(mutation, Table.IDS, key);
        idChanges.take(key, mutation);
    }

    @Override
    public void moveInIndex(long key, long fromHandle, long toHandle) {
        // The read set has every key that the epoch can look up, so most members of a large profile need no entry here.
        indexEntries(key, handles);
        if (handles.contains(fromHandle)) {
            super.moveInIndex(key, fromHandle, toHandle);
        }
        indexChanges.remove(key, fromHandle);
        indexChanges.add(key, toHandle);
    }

    @Override
    public boolean readProfileAt(long profileKey, ByteWriter into) {
        into.resize(0);
        return profiles.read(profileKey, into);
    }

    @Override
    public @Nullable LargeRecord liveProfileAt(long profileKey) {
        return profiles.live(profileKey);
    }

    @Override
    public void putProfile(long handle, byte[] record, int offset, int length) {
        profiles.put(keys().profile(handle), record, offset, length);
    }

    @Override
    public void putProfile(long handle, LargeRecord live) {
        profiles.put(keys().profile(handle), live);
    }

    @Override
    void keepLive(long profileKey, LargeRecord live) {
        profiles.keepLive(profileKey, live);
    }

    @Override
    public void beforeChange(long handle) {
        profiles.noteChange(keys().profile(handle), true);
    }

    @Override
    public void beforeMarksChange(long handle) {
        profiles.noteChange(keys().profile(handle), false);
    }

    @Override
    public void patchProfileAt(long profileKey, byte[] head, int length) {
        profiles.patch(profileKey, 0, head, 0, length);
    }

    @Override
    public void deleteProfile(long handle) {
        profiles.delete(keys().profile(handle));
    }

    @Override
    void putIdRecord(long key, ByteWriter record) {
        Mutations.put(mutation, Table.IDS, key, record.array(), 0, record.size());
        idChanges.take(key, mutation);
    }

    @Override
    void setEntry(Table table, long key, byte[] name, byte @Nullable [] value) {
        if (table != Table.HELD || size(table) < PARTNER_PAGES_MAX) {
            super.setEntry(table, key, name, value);
        }
        Mutations.setEntry(mutation, table, key, name, value);
        entryChanges.take(key, mutation);
    }

    public int changedProfiles() {
        return profiles.changedCount();
    }

    /** If more than marks has changed in this one of them, lists its key and returns its size. Otherwise, or if it is deleted, 0. */
    public int listIfReshaped(int changed, LongArrayList keys) {
        ScratchProfiles.Slot slot = profiles.changed(changed);
        if (!slot.isReshaped) {
            return 0;
        }
        keys.add(slot.key);
        return profiles.size(slot);
    }

    public boolean anyJoinedGiant() {
        return indexChanges.addsToGiant();
    }

    public int indexChanges() {
        return indexChanges.size();
    }

    public int indexAdditions() {
        return indexChanges.additions();
    }

    /** If this change added a key to the index or moved it there, notes a handle that the key was given. */
    public void noteNewHandle(int change, Long2LongMap handles) {
        indexChanges.noteAddition(change, handles);
    }

    /** Steps that, run in order, put the outcome of all writes as mutations, each in the stream of its key. Each returns its work. */
    public List<LongSupplier> writeSetSteps(LongFunction<ByteWriter> streamOfKey) {
        List<LongSupplier> steps = new ArrayList<>();
        addSteps(steps, indexChanges.size(), i -> indexChanges.writeMutation(i, streamOfKey));
        addSteps(steps, profiles.changedCount(), i -> {
            ScratchProfiles.Slot slot = profiles.changed(i);
            slot.writeTo(streamOfKey.apply(slot.key));
        });
        for (Pending pending : List.of(idChanges, entryChanges)) {
            addSteps(steps, pending.count, _ -> {
                ByteReader in = pending.atNext();
                ByteWriter stream = streamOfKey.apply(in.i64());
                int length = in.count();
                stream.raw(in.array(), in.skip(length), length);
            });
        }
        return steps;
    }

    /** Whether so much has been written that {@link #writeTo} must not be asked to put it in one array. */
    public boolean outgrewHeap() {
        return profiles.outgrewHeap() || idChanges.bytes.outgrewHeap() || entryChanges.bytes.outgrewHeap();
    }

    @Override
    public void close() {
        super.close();
        profiles.close();
        idChanges.bytes.close();
        entryChanges.bytes.close();
    }

    /** Saves the content and what has been recorded, for {@link #read}. */
    public void writeTo(ByteWriter out) {
        try (Scan scan = scan()) {
            for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                out.bool(true).blob(chunk);
            }
        }
        ByteWriter records = new ByteWriter();
        profiles.all().forEach(slot -> slot.writeTo(records));
        out.bool(true).blob(records.toBytes()).bool(false);
        out.list(profiles.changed().toList(), (slot, to) -> to.i64(slot.key));
        out.varint(0); // Version 1 had the IDs in the content, and listed them here.
        indexChanges.writeTo(out);
        out.nested(new ByteWriter()
                .add(idChanges::writeTo)
                .add(entryChanges::writeTo)
                .reader());
    }

    public static ScratchSlice read(ByteReader in, Keys keys, Memory memory, int partBytes) {
        ScratchSlice slice = new ScratchSlice(keys, memory, 0, partBytes);
        while (in.bool()) {
            slice.load(in.nested());
        }
        in.list(ByteReader::i64).forEach(key -> slice.profiles.noteChange(key, true));
        for (long key : in.list(ByteReader::i64)) {
            slice.copyTo(slice.mutation, Table.IDS, key);
            slice.idChanges.take(key, slice.mutation);
        }
        slice.indexChanges.restore(in);
        for (ByteReader changes = in.nested(); changes.hasMore(); ) {
            long key = changes.i64();
            byte[] change = changes.blob();
            Pending pending = Mutations.tableOf(change[0]) == Table.IDS ? slice.idChanges : slice.entryChanges;
            pending.take(key, slice.mutation.raw(change));
        }
        return slice;
    }

    /** What decides the form of the write sets, and not their meaning. Version 1 did not save it. */
    public void writeForm(ByteWriter out) {
        profiles.changed().forEach(slot -> out.bool(slot.isReshaped));
        indexChanges.writeRuns(out);
    }

    public void readForm(ByteReader in) {
        profiles.changed().forEach(slot -> slot.isReshaped = in.bool());
        indexChanges.readRuns(in);
    }

    private static void addSteps(List<LongSupplier> steps, int mutations, IntConsumer write) {
        for (int first = 0; first < mutations; first += MUTATIONS_PER_STEP) {
            int from = first;
            int to = Math.min(mutations, first + MUTATIONS_PER_STEP);
            steps.add(() -> {
                for (int i = from; i < to; i++) {
                    write.accept(i);
                }
                return Math.ceilDiv(to - from, MUTATIONS_PER_WORK);
            });
        }
    }

    /** Mutations in order, each nested and after its key. */
    private static final class Pending {
        final ScratchBytes bytes;
        int count;
        private ByteReader unread = new ByteReader(new byte[0]);
        private int nextPart;

        Pending(int partBytes) {
            bytes = new ScratchBytes(partBytes);
        }

        /** For going through them once, after the last has been taken. */
        ByteReader atNext() {
            if (!unread.hasMore()) {
                unread = bytes.read(nextPart++);
            }
            return unread;
        }

        void writeTo(ByteWriter out) {
            for (int part = 0; part <= bytes.lastPart(); part++) {
                ByteReader in = bytes.read(part);
                out.raw(in.array(), in.position(), in.remaining());
            }
        }

        /** Leaves the writer empty. */
        void take(long key, ByteWriter mutation) {
            bytes.forNextItem().i64(key).varint(mutation.size()).raw(mutation.array(), 0, mutation.size());
            mutation.resize(0);
            count++;
        }
    }
}
