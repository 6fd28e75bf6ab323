package io.idgraph.graph.query;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.IdentifierList;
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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some identifiers of one tenant, and their profiles without members. It finds them in a slice that another thread may be
 * writing. One thread uses it again and again.
 */
public final class LookupBatch {
    // The columns of an identifier's row.
    private static final int START = 0;
    private static final int ID = 1;
    private static final int VERSION = 2;
    private static final int SIZE = 3;
    private static final int COLUMNS = 4;

    private final ByteWriter identifiers = new ByteWriter(0);
    private final SharedRead read = new SharedRead();
    private final LongArrayList handles = new LongArrayList(1);
    private long[] rows = {};
    private int count;
    private long asOf;

    public void clear() {
        identifiers.resize(0);
        count = 0;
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

    /** For a whole tenant. A giant counts as on the heap. */
    public Result findInProfiles(int place, Slice slice, long stamp, ProfileIds ids) {
        read.begin(stamp);
        set(place, 0, 0, 0);
        byte[] packed = identifiers.array();
        int start = (int) rows[COLUMNS * place + START];
        int length = PackedIdentifier.length(packed, start);
        if (!slice.indexEntriesShared(slice.keys().identifier(packed, start, length), handles, read)) {
            return Result.CHANGED;
        }
        for (int i = 0; i < handles.size(); i++) {
            long handle = handles.getLong(i);
            Result result = Slice.isGiant(handle) ? Result.ON_HEAP : slice.readProfileShared(handle, read);
            if (result == Result.ABSENT) {
                continue;
            }
            if (result != Result.FOUND) {
                return result;
            }
            ByteReader record = read.record();
            if (!PackedProfile.isPacked(record.array(), 0)) {
                return Result.ON_HEAP;
            }
            if (PackedProfile.indexOf(record.array(), 0, packed, start, start + length) != IdentifierList.ABSENT) {
                int size = ProfileRecord.skipToIdOfPacked(record);
                set(place, ids.scrambled(record.varint()), record.varint(), size);
                return Result.FOUND;
            }
        }
        return Result.ABSENT;
    }

    /** Their keys in the index. */
    public long[] identifierKeys(Keys keys) {
        long[] found = new long[count];
        for (int place = 0; place < count; place++) {
            int start = (int) rows[COLUMNS * place + START];
            found[place] =
                    keys.identifier(identifiers.array(), start, PackedIdentifier.length(identifiers.array(), start));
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

    public Resolution toResolution() {
        List<@Nullable ProfileView> profiles = new ArrayList<>(count);
        for (int place = 0; place < count; place++) {
            profiles.add(
                    isKnown(place)
                            ? new ProfileView(ProfileIds.textOf(id(place)), version(place), size(place), null)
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
