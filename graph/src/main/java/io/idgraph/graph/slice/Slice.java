package io.idgraph.graph.slice;

import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.ObjectCache;
import io.idgraph.graph.table.OpHash;
import io.idgraph.graph.table.PagedTable;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.graph.table.Probes;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.RecordView;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.graph.table.SharedRead;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant's records on one shard. */
public class Slice implements AutoCloseable {
    /** The most keys that {@link #touch} takes. */
    public static final int TOUCH_KEYS = Prefetch.KEYS_MAX;

    public static final long NO_HANDLE = SlotTable.ABSENT;

    private static final byte[] NOTHING = {};

    /** Receives held and retracted pairs. */
    public interface PairVisitor {
        void visit(long key, byte[] name, byte[] value);
    }

    final Store store;

    private final Keys keys;
    private final Memory memory;
    private final RecordTable profiles;

    private final LongArrayList candidates = new LongArrayList(0);

    public Slice(Keys keys, Memory memory) {
        this.keys = keys;
        this.memory = memory;
        store = new Store(keys, memory);
        profiles = store.profiles();
    }

    /** A giant is too large to decode for each read, so here it is decoded, and counted so, the moment it comes. */
    public static Slice forGiants(Keys keys, Memory memory) {
        Slice giants = new Slice(keys, memory);
        giants.store.keepsBigProfilesLive = true;
        return giants;
    }

    /** Whether the profile is kept at the tenant's home instead of in a slice. */
    public static boolean isGiant(long handle) {
        return (handle & 1) == 1;
    }

    public Keys keys() {
        return keys;
    }

    /** Finds the profiles that may hold an identifier with this key, and returns how many there are. */
    public int candidates(long key) {
        return candidates(key, candidates);
    }

    /** The same, into a list of the caller's. */
    public int candidates(long key, LongArrayList candidates) {
        store.index.getAll(key, candidates);
        if (candidates.size() > 1) {
            long[] distinct = candidates.longStream().sorted().distinct().toArray();
            candidates.setElements(distinct);
            candidates.size(distinct.length);
        }
        return candidates.size();
    }

    /** A handle found by the last call of {@link #candidates}. They are distinct and in rising order. */
    public long candidate(int index) {
        return candidates.getLong(index);
    }

    /** Replaces the list's content with the key's index entries, repeats included, in no particular order. */
    public void indexEntries(long key, LongArrayList handles) {
        store.index.getAll(key, handles);
    }

    /** Call once for each member, even if two members of a profile have the same key. */
    public void addToIndex(long key, long handle) {
        store.addToIndex(key, handle);
    }

    public void removeFromIndex(long key, long handle) {
        store.removeFromIndex(key, handle);
    }

    public void moveInIndex(long key, long fromHandle, long toHandle) {
        store.moveInIndex(key, fromHandle, toHandle);
    }

    /** Replaces the buffer's content with the profile's record. Returns false if there is none. */
    public boolean readProfileAt(long profileKey, ByteWriter into) {
        into.resize(0);
        return profiles.read(profileKey, into);
    }

    /** The profile as an object, if it is kept as one just now. */
    public @Nullable LargeRecord liveProfileAt(long profileKey) {
        return profiles.live(profileKey);
    }

    public Stream<LargeRecord> liveProfiles() {
        return profiles.allLive();
    }

    public void putProfile(long handle, byte[] record, int offset, int length) {
        store.put(Table.PROFILES, keys.profile(handle), record, offset, length);
    }

    /** Whether the profile is too large to decode for each read. It is live unless the heap is short. */
    public final boolean hasGiantAt(long profileKey) {
        return profiles.isGiant(profileKey);
    }

    /** Whether {@link #liveProfiles} lacks a giant. */
    public final boolean hasPackedGiants() {
        return profiles.hasPackedGiants();
    }

    /** By which a live profile can be pinned. None of a {@link ScratchSlice} needs that. */
    public final ObjectCache.@Nullable Entry cacheEntryOf(long handle) {
        return profiles.cacheEntry(keys.profile(handle));
    }

    public final ObjectCache objects() {
        return memory.objects();
    }

    /** Keeps a profile as an object. Call it again after changing the object, so that its size is counted. */
    public void putProfile(long handle, LargeRecord live) {
        beforeChange(handle);
        keepLive(keys.profile(handle), live);
    }

    /** Swaps a record's bytes for the object they decode to. This is not a write. */
    void keepLive(long profileKey, LargeRecord live) {
        profiles.put(profileKey, live);
    }

    /** Lets open scans copy a little more of a giant. Once this returns true, {@link #beforeChange} is quick. */
    public final boolean prepareForChange(long handle) {
        return store.prepareForChange(keys.profile(handle));
    }

    /** Must come before any change to a live profile. */
    public void beforeChange(long handle) {
        store.beforeWrite(Table.PROFILES, keys.profile(handle));
    }

    /** Takes the place of {@link #beforeChange} when only marks will change. */
    public void beforeMarksChange(long handle) {
        store.beforeMarksChange(keys.profile(handle));
    }

    /** Overwrites marks in a profile that is not live. */
    public void patchProfileAt(long profileKey, byte[] head, int length) {
        store.beforeMarksChange(profileKey);
        profiles.patch(profileKey, 0, head, 0, length);
    }

    /** Points the view at the profile, and returns true, if that lies in a cell. None of a {@link ScratchSlice} does. */
    public final boolean viewProfileAt(long profileKey, RecordView view) {
        return profiles.view(profileKey, view);
    }

    /** Must come before marks are raised through a view. */
    public final void beforeMarksChangeInView(long profileKey) {
        store.beforeMarksChange(profileKey);
    }

    public final boolean knowsRepeats() {
        return profiles.knowsRepeats();
    }

    /** For a profile that lies in a cell. See {@link RepeatCache}. */
    public final void rememberRepeat(long firstHash, long secondHash, int headBytes, RepeatCache.Entry entry) {
        profiles.rememberRepeat(firstHash, secondHash, headBytes, entry);
    }

    public final boolean findRepeat(long firstHash, long secondHash, RepeatCache.Entry into) {
        return profiles.findRepeat(firstHash, secondHash, into);
    }

    /** Like {@link #addProbe}, if it {@link #knowsRepeats}. */
    public final void addRepeatProbe(Probes probes, long firstHash, long secondHash) {
        probes.addRepeat(profiles, firstHash, secondHash);
    }

    public void deleteProfile(long handle) {
        store.delete(Table.PROFILES, keys.profile(handle));
    }

    public void putId(long counter, long ownerKey, long ownerAge) {
        ByteWriter idRecord = new ByteWriter(24);
        Mutations.writeKey(idRecord, ownerKey);
        idRecord.varint(ownerAge);
        if (ProfileIds.seriesOf(counter) != 0) {
            idRecord.varint(ProfileIds.seriesOf(counter));
        }
        putIdRecord(keys.id(counter), idRecord);
    }

    public void deleteId(long counter) {
        store.delete(Table.IDS, keys.id(counter));
    }

    public @Nullable Owner owner(long counter) {
        ByteReader record = store.read(Table.IDS, keys.id(counter));
        if (!record.hasMore()) {
            return null;
        }
        Owner owner = new Owner(Mutations.readKey(record), record.varint());
        // An ID of a lost history can have the number of a live one, but not its series.
        return (record.hasMore() ? record.varint() : 0) == ProfileIds.seriesOf(counter) ? owner : null;
    }

    public byte @Nullable [] pair(long pairKey, byte[] name) {
        return Bucket.get(store.read(Table.PAIRS, pairKey), name);
    }

    public void putPair(long pairKey, byte[] name, byte[] value) {
        setEntry(Table.PAIRS, pairKey, name, value);
    }

    public void deletePair(long pairKey, byte[] name) {
        setEntry(Table.PAIRS, pairKey, name, null);
    }

    public byte @Nullable [] lookupEntry(long key, byte[] name) {
        return Bucket.get(store.read(Table.LOOKUP, key), name);
    }

    /** Lets other threads read the index and the profiles, until either next changes in more than its marks. */
    public long stampProfiles() {
        return store.profilesLock.stamp();
    }

    /** For any thread. Whether the marks and seen times that it has read are those of the stamp. */
    public boolean hasMarksOf(long stamp) {
        return store.profilesLock.holdsForMarks(stamp);
    }

    /** The same as {@link #stampProfiles} for the lookup table. */
    public long stampLookupTable() {
        return store.stampLookupTable();
    }

    /** What the lookup table has lost since the last call, or null if that is not known. */
    public @Nullable OverwrittenLookups takeOverwrittenLookups(boolean goesOnKeeping) {
        OverwrittenLookups taken = store.overwrittenLookups;
        store.overwrittenLookups = goesOnKeeping ? new OverwrittenLookups(taken) : null;
        return taken;
    }

    /** {@link #indexEntries} for any thread. False if the stamp no longer holds. */
    public boolean indexEntriesShared(long key, LongArrayList handles, SharedRead read) {
        return store.index.getAllShared(key, handles, read);
    }

    /** For any thread. The record's marks may be torn. */
    public SharedRead.Result readProfileShared(long handle, SharedRead read) {
        return profiles.readShared(keys.profile(handle), read);
    }

    /** For any thread. */
    public SharedRead.Result readLookupEntryShared(long key, byte[] name, SharedRead read) {
        SharedRead.Result bucket = ((PagedTable) store.records(Table.LOOKUP)).readShared(key, read);
        return bucket == SharedRead.Result.FOUND ? read.narrowTo(Bucket.find(read.record(), name)) : bucket;
    }

    public void deleteLookupEntry(long key, byte[] name) {
        setEntry(Table.LOOKUP, key, name, null);
    }

    public boolean hasOp(OpHash op) {
        return Bucket.get(store.read(Table.OPS, op.key()), nameOf(op)) != null;
    }

    public void addOp(OpHash op) {
        setEntry(Table.OPS, op.key(), nameOf(op), NOTHING);
    }

    /** Visits pairs as {@link #walk} visits keys. Pairs with one key come in order of name. */
    public long walkPairs(long fromKey, int aboutCount, PairVisitor visitor) {
        return walk(Table.PAIRS, fromKey, aboutCount, key -> pairsAt(key, visitor));
    }

    public void pairsAt(long key, PairVisitor visitor) {
        ByteReader bucket = store.read(Table.PAIRS, key);
        Bucket.forEach(
                new ByteReader(bucket.raw(bucket.remaining())), (name, value) -> visitor.visit(key, name, value));
    }

    /**
     * Visits, in order, a table's keys from {@code fromKey} up to the returned key, which is {@link Keys#END} at the
     * end. A call may visit none and still not be at the end.
     */
    public long walk(Table table, long fromKey, int aboutCount, LongConsumer visitor) {
        Entries entries = new Entries();
        long next = store.collect(table, fromKey, Keys.END, aboutCount, entries);
        entries.sort();
        for (int i = 0; i < entries.size(); i++) {
            if (i == 0 || entries.key(i) != entries.key(i - 1)) {
                visitor.accept(entries.key(i));
            }
        }
        return next;
    }

    /** Loads the index entries of these identifier keys, and the profiles they lead to, into the processor's cache. */
    public void touch(long[] indexKeys, int count) {
        long[] profileKeys = store.keysToTouch();
        store.index.get(indexKeys, count, profileKeys);
        int found = 0;
        for (int i = 0; i < count; i++) {
            long handle = profileKeys[i];
            profileKeys[found] = keys.profile(handle);
            found += handle == NO_HANDLE ? 0 : 1;
        }
        store.touch(Table.PROFILES, profileKeys, found);
    }

    /** Loads what one table has under these keys into the processor's cache. */
    public void touch(Table table, long[] tableKeys, int count) {
        store.touch(table, tableKeys, count);
    }

    /** Call before reading the profile of each of these keys, in order. It loads the next few into the cache. */
    public void comeToProfile(long[] profileKeys, int next) {
        if (next % TOUCH_KEYS == 0) {
            int count = Math.min(TOUCH_KEYS, profileKeys.length - next);
            System.arraycopy(profileKeys, next, store.keysToTouch(), 0, count);
            profiles.touchWhole(store.keysToTouch(), count);
        }
        profiles.recall(next % TOUCH_KEYS);
    }

    /** Like {@link #touch}, for one key among those of many slices, if there is room. It is not for the lookup table. */
    public final void addProbe(Probes probes, Table table, long key) {
        if (probes.isFull()) {
            return;
        }
        if (table == Table.INDEX) {
            probes.add(store.index, key);
        } else {
            probes.add(table == Table.PROFILES ? profiles : (RecordTable) store.records(table), key);
        }
    }

    /** This and the next two load the objects that a repeat goes through. See {@link Prefetch}. */
    public final int prefetch() {
        return Prefetch.of(store) + Prefetch.of(candidates);
    }

    public final long prefetchParts() {
        return store.prefetch() + profiles.prefetch(0) + keys.seed();
    }

    public final long prefetchLock() {
        return store.profilesLock.prefetch() + keys.prefetch();
    }

    /** The same for any other link. */
    public final long prefetchTables() {
        return store.index.size() + profiles.prefetch(1) + ((RecordTable) store.records(Table.IDS)).prefetch(0);
    }

    /** Writes the mutations that would restore what a table has under this key. */
    public void copyTo(ByteWriter out, Table table, long key) {
        store.copyTo(out, table, key);
    }

    /**
     * Writes the mutations that would restore the keys from {@code from} up to but not including {@code to}. If they
     * come to more than {@code bytesMax}, it soon gives up, writes nothing and returns false.
     */
    public boolean copyRangeTo(ByteWriter out, long from, long to, int bytesMax) {
        return store.copyRangeTo(out, from, to, bytesMax);
    }

    /** Whether a table other than the index has a record under this key. */
    public boolean contains(Table table, long key) {
        return store.records(table).contains(key);
    }

    /** For the tables that the home uses in its own ways. It is empty if there is none, and valid until the next read. */
    public ByteReader record(Table table, long key) {
        return store.read(table, key);
    }

    public void putRecord(Table table, long key, ByteWriter record) {
        putRecord(table, key, record.array(), 0, record.size());
    }

    public void putRecord(Table table, long key, byte[] source, int offset, int length) {
        store.put(table, key, source, offset, length);
    }

    public void deleteRecord(Table table, long key) {
        store.delete(table, key);
    }

    public void apply(byte[] mutations) {
        apply(new ByteReader(mutations));
    }

    public void apply(ByteReader mutations) {
        applySome(mutations, Long.MAX_VALUE);
    }

    /** Applies whole mutations of about this many bytes, and leaves the reader at the next. */
    public void applySome(ByteReader mutations, long aboutBytes) {
        MutationRunner.apply(mutations, store, aboutBytes);
    }

    /** Gives mutations that {@link #apply} turns into this slice as it is now. */
    public Scan scan() {
        return new SliceScan(store, memory);
    }

    /** Shows the table as it is now. It is not for the index or the lookup table. */
    public RecordSurvey survey(Table table, RecordSurvey.Visitor visitor) {
        return new RecordSurvey(store, memory, table, visitor);
    }

    public void watch(WriteWatcher watcher) {
        store.watch(watcher);
    }

    public void unwatch(WriteWatcher watcher) {
        store.unwatch(watcher);
    }

    /** The number of index entries, profiles or IDs, or of distinct keys of pairs or ops. */
    public long size(Table table) {
        return store.size(table);
    }

    public long bytes() {
        return store.bytes();
    }

    /** The part of {@link #bytes} that is reserved on the Java heap for giants. */
    public long heapBytes() {
        return profiles.heapBytes();
    }

    /** Gives all pages back to the pool, which leaves the slice empty. Open scans fail. */
    @Override
    public void close() {
        store.clear();
    }

    void putIdRecord(long key, ByteWriter record) {
        store.put(Table.IDS, key, record.array(), 0, record.size());
    }

    void setEntry(Table table, long key, byte[] name, byte @Nullable [] value) {
        store.setEntry(table, key, new ByteReader(name), value == null ? null : new ByteReader(value));
    }

    private static byte[] nameOf(OpHash op) {
        return new ByteWriter(16).i64(op.high()).i64(op.low()).toBytes();
    }
}
