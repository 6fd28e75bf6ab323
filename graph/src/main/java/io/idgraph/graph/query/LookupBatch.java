package io.idgraph.graph.query;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.profile.MemberSelection;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileRecord;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.SharedRead;
import io.idgraph.graph.table.SharedRead.Result;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some identifiers of one tenant, and their profiles with no or some members. It finds them in a slice that another thread may be
 * writing. One thread uses it again and again.
 */
public final class LookupBatch {
    // The columns of an identifier's row.
    private static final int START = 0;
    private static final int ID = 1;
    private static final int VERSION = 2;
    private static final int SIZE = 3;
    private static final int MEMBERS_START = 4;
    private static final int MEMBERS_END = 5;
    private static final int COLUMNS = 6;

    /** A profile with more to list is left to the loop, which counts an answer's memory. */
    private static final int LISTED_BYTES_MAX = 1 << 10;

    private final ByteWriter identifiers = new ByteWriter(0);
    private final SharedRead read = new SharedRead();
    private final LongArrayList handles = new LongArrayList(1);
    private final MemberSelection selection = new MemberSelection();
    private final ByteWriter members = new ByteWriter(0);
    private MemberFilter filter = MemberFilter.NONE;
    private long[] rows = {};
    private int count;
    private long asOf;

    public void clear() {
        identifiers.resize(0);
        count = 0;
        filter = MemberFilter.NONE;
    }

    /** For a batch that has been filled. The filter must not list all. */
    public LookupBatch listing(MemberFilter wanted) {
        filter = wanted;
        return this;
    }

    public MemberFilter filter() {
        return filter;
    }

    /** Copies the packed identifier at the start of the array. */
    public void add(byte[] packed) {
        rows = LongArrays.grow(rows, COLUMNS * (count + 1));
        rows[COLUMNS * count++ + START] = identifiers.size();
        identifiers.raw(packed, 0, PackedIdentifier.length(packed, 0));
    }

    public LookupBatch fill(List<Identifier> wanted) {
        clear();
        wanted.forEach(identifier -> add(identifier.packed()));
        return this;
    }

    public int count() {
        return count;
    }

    /** Forgets what an earlier try has found. */
    public void beginTry() {
        members.resize(0);
    }

    /** For a whole tenant. A giant counts as on the heap. */
    public Result findInProfiles(int place, Slice slice, long stamp, ProfileIds ids) {
        set(place, 0, 0, 0);
        if (!findCandidates(keyInIndex(place, slice.keys()), slice, stamp)) {
            return Result.CHANGED;
        }
        Result result = Result.ABSENT;
        for (int i = 0; result == Result.ABSENT && i < handles.size(); i++) {
            result = findInProfile(place, handles.getLong(i), slice, stamp, ids);
        }
        return result;
    }

    public long keyInIndex(int place, Keys keys) {
        int start = (int) rows[COLUMNS * place + START];
        return keys.identifier(identifiers.array(), start, PackedIdentifier.length(identifiers.array(), start));
    }

    /** False if the stamp no longer holds. Otherwise {@link #candidates} has the handles under the key. */
    public boolean findCandidates(long key, Slice slice, long stamp) {
        read.begin(stamp);
        return slice.indexEntriesShared(key, handles, read);
    }

    public LongList candidates() {
        return handles;
    }

    /** It changes the identifier's row only if this profile has it. */
    public Result findInProfile(int place, long handle, Slice slice, long stamp, ProfileIds ids) {
        read.begin(stamp);
        Result result = Slice.isGiant(handle) ? Result.ON_HEAP : slice.readProfileShared(handle, read);
        if (result != Result.FOUND) {
            return result;
        }
        ByteReader record = read.record();
        if (!PackedProfile.isPacked(record.array(), 0)) {
            return Result.ON_HEAP;
        }
        byte[] packed = identifiers.array();
        int start = (int) rows[COLUMNS * place + START];
        int end = start + PackedIdentifier.length(packed, start);
        if (PackedProfile.indexOf(record.array(), 0, packed, start, end) == IdentifierList.ABSENT) {
            return Result.ABSENT;
        }
        int size = ProfileRecord.skipToIdOfPacked(record);
        set(place, ids.scrambled(record.varint()), record.varint(), size);
        return filter.listsAny() ? takeMembers(place, record.array(), slice, stamp) : Result.FOUND;
    }

    private Result takeMembers(int place, byte[] record, Slice slice, long stamp) {
        if (filter.readsSeenTimes() && !slice.hasMarksOf(stamp)) {
            return Result.CHANGED;
        }
        int start = members.size();
        selection.write(record, filter, members);
        rows[COLUMNS * place + MEMBERS_START] = start;
        rows[COLUMNS * place + MEMBERS_END] = members.size();
        return members.size() - start <= LISTED_BYTES_MAX ? Result.FOUND : Result.ON_HEAP;
    }

    /** Their keys in the index. */
    public long[] identifierKeys(Keys keys) {
        long[] found = new long[count];
        for (int place = 0; place < count; place++) {
            found[place] = keyInIndex(place, keys);
        }
        return found;
    }

    public LookupKey keyOf(int place, LookupHasher hasher) {
        return hasher.keyOf(identifiers.array(), (int) rows[COLUMNS * place + START]);
    }

    /** For a spread tenant. A profile whose entry is only a pointer counts as on the heap. */
    public Result findInLookupTable(int place, LookupKey key, Slice slice, long stamp, ProfileIds ids) {
        read.begin(stamp);
        set(place, 0, 0, 0);
        Result result = slice.readLookupEntryShared(key.key(), key.name(), read);
        return result == Result.FOUND ? takeEntry(place, read.record(), ids) : result;
    }

    /** The same for an entry that is at hand, or the lack of one. */
    public Result takeEntry(int place, @Nullable ByteReader entry, ProfileIds ids) {
        if (entry == null) {
            set(place, 0, 0, 0);
            return Result.ABSENT;
        }
        if (!(LookupEntry.read(entry) instanceof LookupEntry.Copy copy)) {
            return Result.ON_HEAP;
        }
        set(place, ids.scrambled(copy.id()), copy.version(), copy.size());
        return Result.FOUND;
    }

    /** Says at which position all that was found is true. */
    public void setAsOf(long position) {
        asOf = position;
    }

    public long asOf() {
        return asOf;
    }

    public boolean isKnown(int place) {
        return size(place) > 0;
    }

    /** As {@link ProfileIds#scrambled} gives it. */
    public long id(int place) {
        return rows[COLUMNS * place + ID];
    }

    public long version(int place) {
        return rows[COLUMNS * place + VERSION];
    }

    public int size(int place) {
        return (int) rows[COLUMNS * place + SIZE];
    }

    /** Those of a known identifier, packed and end to end. Null unless the batch is {@link #listing} any. */
    public @Nullable ByteReader packedMembers(int place) {
        int start = (int) rows[COLUMNS * place + MEMBERS_START];
        return filter.listsAny() ? new ByteReader(members.array(), start, membersEnd(place) - start) : null;
    }

    public @Nullable List<Identifier> members(int place) {
        ByteReader packed = packedMembers(place);
        if (packed == null) {
            return null;
        }
        List<Identifier> listed = new ArrayList<>();
        while (packed.hasMore()) {
            listed.add(Identifier.read(packed));
        }
        return listed;
    }

    private int membersEnd(int place) {
        return (int) rows[COLUMNS * place + MEMBERS_END];
    }

    public Resolution toResolution() {
        List<@Nullable ProfileView> profiles = new ArrayList<>(count);
        for (int place = 0; place < count; place++) {
            profiles.add(
                    isKnown(place)
                            ? new ProfileView(ProfileIds.textOf(id(place)), version(place), size(place), members(place))
                            : null);
        }
        return new Resolution(asOf, profiles);
    }

    void set(int place, long scrambledId, long version, int size) {
        rows[COLUMNS * place + ID] = scrambledId;
        rows[COLUMNS * place + VERSION] = version;
        rows[COLUMNS * place + SIZE] = size;
    }
}
