package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.PagedTable;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.RecordView;
import io.idgraph.graph.table.Records;
import io.idgraph.graph.table.SequenceLock;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A slice's tables, by key, with the watchers that must hear of each write first. */
final class Store {
    private static final int KEYS_PER_STEP = 1 << 14;
    private static final int ALWAYS_CACHED_KEYS = 256;

    private static final WriteWatcher[] NO_WATCHERS = {};

    // A spread tenant's lookups read only the lookup table, so they can go on while the profiles are written.
    final SequenceLock profilesLock = new SequenceLock();
    final SequenceLock lookupTableLock = new SequenceLock();

    final SlotTable index;

    /** Replaced at each change, so that all idle slices share one array, which is then in the cache. */
    private WriteWatcher[] watchers = NO_WATCHERS;

    private final Keys keys;
    private final Memory memory;
    private final long[] keysToTouch;
    private final Records[] records = new Records[Table.values().length - 1];
    private final LongArrayList handles = new LongArrayList(0);
    private final ByteWriter bucket = new ByteWriter(0);
    private ByteWriter record = new ByteWriter(0);

    boolean keepsBigProfilesLive;

    @Nullable
    OverwrittenLookups overwrittenLookups;

    Store(Keys keys, Memory memory) {
        this.keys = keys;
        this.memory = memory;
        keysToTouch = memory.keysToTouch;
        index = new SlotTable(memory, profilesLock);
        Arrays.setAll(records, i -> switch (Table.values()[i + 1]) {
            case PROFILES -> new RecordTable(memory, profilesLock);
            case LOOKUP -> memory.noPages;
            default -> memory.noRecords;
        });
    }

    RecordTable profiles() {
        return (RecordTable) records(Table.PROFILES);
    }

    /** Only for reading. */
    Records records(Table table) {
        return records[table.ordinal() - 1];
    }

    /** A table is made at its first write, since most tenants use few of them. */
    private Records writable(Table table) {
        if (records(table).equals(memory.noRecords)) {
            records[table.ordinal() - 1] = new RecordTable(memory);
        } else if (records(table).equals(memory.noPages)) {
            records[table.ordinal() - 1] = new PagedTable(memory, lookupTableLock);
        }
        return records(table);
    }

    /** Other threads check the stamp against the table's own lock, so it must exist. */
    long stampLookupTable() {
        writable(Table.LOOKUP);
        return lookupTableLock.stamp();
    }

    long size(Table table) {
        return table == Table.INDEX ? index.size() : records(table).size();
    }

    long bytes() {
        long bytes = index.bytes();
        for (Records table : records) {
            bytes += table.bytes();
        }
        return bytes;
    }

    /** The record, or nothing if it is absent. Valid until the next read. */
    ByteReader read(Table table, long key) {
        records(table).read(key, emptiedRecord());
        return new ByteReader(record.array(), 0, record.size());
    }

    /** Writes the mutations that would restore what the table has under this key. */
    void copyTo(ByteWriter out, Table table, long key) {
        if (table == Table.INDEX) {
            index.getAll(key, handles);
            for (int i = 0; i < handles.size(); i++) {
                Mutations.addToIndex(out, key, handles.getLong(i));
            }
            return;
        }
        if (records(table).read(key, emptiedRecord())) {
            Mutations.put(out, table, key, record.array(), 0, record.size());
        }
        emptiedRecord();
    }

    long collect(Table table, long from, long to, int count, Entries out) {
        return table == Table.INDEX
                ? index.collect(from, to, count, out)
                : records(table).collect(from, to, count, out);
    }

    void expect(Table table, long from, long to, int count) {
        if (table == Table.INDEX) {
            index.expect(from, to, count);
        } else {
            writable(table).expect(from, to, count);
        }
    }

    void addToIndex(long key, long handle) {
        beforeWrite(Table.INDEX, key);
        index.add(key, handle);
    }

    void removeFromIndex(long key, long handle) {
        beforeWrite(Table.INDEX, key);
        index.remove(key, handle);
    }

    void moveInIndex(long key, long fromHandle, long toHandle) {
        beforeWrite(Table.INDEX, key);
        if (!index.replace(key, fromHandle, toHandle)) {
            index.add(key, toHandle);
        }
    }

    void put(Table table, long key, byte[] source, int offset, int length) {
        beforeWrite(table, key);
        if (keepsBigProfilesLive && table == Table.PROFILES && !PackedProfile.isPacked(source, offset)) {
            profiles().put(key, Profile.read(keys, new ByteReader(source, offset, length)));
        } else {
            writable(table).put(key, source, offset, length);
        }
    }

    void delete(Table table, long key) {
        beforeWrite(table, key);
        writable(table).delete(key);
    }

    void setEntry(Table table, long key, ByteReader name, @Nullable ByteReader value) {
        bucket.resize(0);
        Bucket.writeWith(read(table, key), name, value, bucket);
        if (bucket.size() == 0) {
            delete(table, key);
        } else {
            put(table, key, bucket.array(), 0, bucket.size());
        }
    }

    /** Like {@link #setEntry}, for a name and value that lie as in a bucket. Nearly always they are the whole bucket. */
    void putLookupEntry(long key, byte[] source, int offset, int length) {
        Records table = writable(Table.LOOKUP);
        table.read(key, emptiedRecord());
        if (Bucket.hasNoOther(record.array(), record.size(), source, offset)) {
            keepOverwritten(key);
            tellWatchers(Table.LOOKUP, key);
            table.put(key, source, offset, length);
        } else {
            var entry = new ByteReader(source, offset, length);
            setEntry(Table.LOOKUP, key, entry.nested(), entry.nested());
        }
    }

    boolean copyRangeTo(ByteWriter out, long from, long to, int bytesMax) {
        int start = out.size();
        BooleanSupplier fits = () -> out.size() - start <= bytesMax;
        inSteps(from, to, fits, (table, entries) -> {
            for (int i = 0; i < entries.size() && fits.getAsBoolean(); i++) {
                copyEntryTo(out, table, entries, i);
            }
        });
        if (fits.getAsBoolean()) {
            return true;
        }
        out.resize(start);
        return false;
    }

    void dropRange(long from, long to) {
        inSteps(from, to, () -> true, (table, entries) -> {
            for (int i = 0; i < entries.size(); i++) {
                if (table == Table.INDEX) {
                    removeFromIndex(entries.key(i), entries.value(i));
                } else {
                    touchNext(table, entries, i);
                    delete(table, entries.key(i));
                }
            }
        });
    }

    void raiseMarks(long key, ByteReader marks) {
        beforeMarksChange(key);
        RecordTable profiles = profiles();
        if (profiles.view(key, memory.view) && PackedProfile.isPacked(PackedProfile.form(memory.view))) {
            Marks.raise(memory.view, marks);
        } else if (profiles.live(key) instanceof Profile live) {
            Marks.raise(live, marks);
        } else if (!read(Table.PROFILES, key).hasMore()) {
            throw new IllegalStateException("marks arrived for a profile that this slice does not hold");
        } else if (PackedProfile.isPacked(record.array(), 0)) {
            Marks.raise(new RecordView().of(record.array(), 0, record.size()), marks);
            profiles.patch(key, 0, record.array(), 0, PackedProfile.headLength(record.array(), 0));
        } else {
            Profile profile = Profile.read(keys, record.reader());
            Marks.raise(profile, marks);
            // A repeat is admitted as taking no room, so the record stays bytes.
            profile.writeTo(emptiedRecord());
            profiles.put(key, record.array(), 0, record.size());
        }
    }

    void touch(Table table, long[] tableKeys, int count) {
        if (count > 0 && size(table) > ALWAYS_CACHED_KEYS) {
            if (table == Table.INDEX) {
                index.touch(tableKeys, count);
            } else {
                records(table).touch(tableKeys, count);
            }
        }
    }

    /** See {@link Records#recall}. */
    void recall(Table table, int touched) {
        if (table != Table.INDEX) {
            records(table).recall(touched);
        }
    }

    /** Room for the keys of one call of {@link #touch}. */
    long[] keysToTouch() {
        return keysToTouch;
    }

    void watch(WriteWatcher watcher) {
        watchers = Stream.concat(Stream.of(watchers), Stream.of(watcher)).toArray(WriteWatcher[]::new);
    }

    void unwatch(WriteWatcher watcher) {
        WriteWatcher[] others =
                Stream.of(watchers).filter(other -> !other.equals(watcher)).toArray(WriteWatcher[]::new);
        watchers = others.length == 0 ? NO_WATCHERS : others;
    }

    int prefetch() {
        return watchers.length + Prefetch.of(index);
    }

    void beforeWrite(Table table, long key) {
        if (table == Table.LOOKUP && overwrittenLookups != null) {
            records(table).read(key, emptiedRecord());
            keepOverwritten(key);
        }
        tellWatchers(table, key);
    }

    /** For the bucket that was read last. */
    private void keepOverwritten(long key) {
        if (overwrittenLookups != null && !overwrittenLookups.add(key, record)) {
            overwrittenLookups = null;
        }
    }

    private void tellWatchers(Table table, long key) {
        for (int i = watchers.length - 1; i >= 0; i--) { // Backwards, so that a watcher may remove itself.
            watchers[i].beforeWrite(table, key);
        }
    }

    boolean prepareForChange(long profileKey) {
        for (WriteWatcher watcher : watchers) {
            if (!watcher.prepareForChange(profileKey)) {
                return false;
            }
        }
        return true;
    }

    void beforeMarksChange(long profileKey) {
        profilesLock.beforeMarksChange();
        for (int i = watchers.length - 1; i >= 0; i--) {
            watchers[i].beforeMarksChange(profileKey);
        }
    }

    void clear() {
        Stream.of(watchers).forEach(WriteWatcher::sliceClosed);
        watchers = NO_WATCHERS;
        index.clear();
        for (Records table : records) {
            table.clear();
        }
    }

    private ByteWriter emptiedRecord() {
        if (record.size() > Memory.PAGE_BYTES) {
            record = new ByteWriter(0); // Otherwise every slice would keep room for its largest profile.
        }
        record.resize(0);
        return record;
    }

    private void copyEntryTo(ByteWriter out, Table table, Entries entries, int next) {
        if (table == Table.INDEX) {
            Mutations.addToIndex(out, entries.key(next), entries.value(next));
        } else {
            touchNext(table, entries, next);
            copyTo(out, table, entries.key(next));
        }
    }

    /** Call before using each entry, in order. */
    private void touchNext(Table table, Entries entries, int next) {
        if (next % keysToTouch.length == 0) {
            touch(table, keysToTouch, entries.copyKeys(next, keysToTouch));
        }
    }

    private void inSteps(long from, long to, BooleanSupplier goesOn, BiConsumer<Table, Entries> step) {
        Entries entries = new Entries();
        for (Table table : Table.values()) {
            for (long cursor = from; cursor < to && goesOn.getAsBoolean(); entries.clear()) {
                cursor = collect(table, cursor, to, KEYS_PER_STEP, entries);
                step.accept(table, entries);
            }
        }
    }
}
