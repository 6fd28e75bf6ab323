package io.idgraph.graph.slice;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.MemberRoster;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileRecord;
import io.idgraph.graph.table.RecordView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches profiles from slices, one at a time: a small one as a copy of its bytes, a big one as its live object. */
public final class ProfileReader {
    private static final int KEPT_BYTES_MAX = 1 << 20;

    private final ByteWriter record = new ByteWriter(0);
    private @Nullable Profile live;
    /** The big profile that {@link #look} decoded last, which no slice holds. */
    private @Nullable Profile decoded;

    private long decodedHandle;

    private long unpackedBytes;

    /** Returns false if the slice has no such profile. A big profile that was stored as bytes becomes live. */
    public boolean fetch(Slice slice, long handle) {
        long profileKey = slice.keys().profile(handle);
        if (!peek(slice, profileKey)) {
            return false;
        }
        if (isBigAsBytes()) {
            makeLive(slice, profileKey);
        }
        return true;
    }

    /** Of the profiles that have become live since the last call. */
    public long takeUnpackedBytes() {
        long taken = unpackedBytes;
        unpackedBytes = 0;
        return taken;
    }

    /**
     * Like {@link #fetch}, for reads, which leave all but a giant as it is stored, so that other threads can go on reading the
     * slice. The tenant must not change between two calls.
     */
    public boolean look(Slice slice, long handle) {
        if (decoded != null && handle == decodedHandle) {
            live = decoded;
            return true;
        }
        if (!peek(slice, slice.keys().profile(handle))) {
            return false;
        }
        if (isBigAsBytes()) {
            decoded = Profile.read(slice.keys(), reader());
            decodedHandle = handle;
            live = decoded;
        }
        return true;
    }

    /** Like {@link #look}, for the profile of the packed identifier with this key. */
    public boolean lookFor(byte[] identifier, long key, Slice slice, Slice giants) {
        for (int i = 0, count = slice.candidates(key); i < count; i++) {
            long handle = slice.candidate(i);
            if (look(Slice.isGiant(handle) ? giants : slice, handle)
                    && indexOf(identifier, 0, identifier.length) != IdentifierList.ABSENT) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link #fetch}, by the profile's key, and leaves all but a giant stored as it is. */
    public boolean peek(Slice slice, long profileKey) {
        live = (Profile) slice.liveProfileAt(profileKey);
        if (live != null) {
            return true;
        }
        boolean exists = slice.readProfileAt(profileKey, record);
        if (slice.hasGiantAt(profileKey)) {
            makeLive(slice, profileKey);
        }
        return exists;
    }

    /** The profile fetched last: the live object if there is one, and else the spare, filled from the record. */
    public Profile unpack(Profile spare) {
        if (live != null) {
            return live;
        }
        ProfileRecord.read(reader(), spare);
        return spare;
    }

    /** Fills the roster from the profile fetched last. */
    public MemberRoster list(MemberRoster roster) {
        return live != null ? roster.of(live) : roster.read(reader());
    }

    @Nullable
    public Profile live() {
        return live;
    }

    /** The packed record fetched last, from offset 0. It means nothing if the profile is {@link #live}. */
    public byte[] packed() {
        return record.array();
    }

    /**
     * The identifier's member number in the profile fetched last, or {@code IdentifierList.ABSENT}. If it is in that
     * profile's twin, the twin counts as fetched from now on.
     */
    public int indexOf(byte[] array, int offset, int length) {
        if (live == null) {
            return PackedProfile.indexOf(record.array(), 0, array, offset, offset + length);
        }
        int member = live.members().indexOf(array, offset, length);
        live = member == IdentifierList.ABSENT ? live : live.holderOf(member);
        return member;
    }

    /** Like {@link #indexOf}, for a live profile. An address is absent while the profile knows only its hash. */
    public int indexOfKnown(byte[] array, int offset, int length) {
        IdentifierList members = Objects.requireNonNull(live).members();
        int member = indexOf(array, offset, length);
        boolean isKnown = member != IdentifierList.ABSENT
                && (!HashedEmails.isAddress(array, offset) || members.kind(member) == Kind.EMAIL);
        return isKnown ? member : IdentifierList.ABSENT;
    }

    /** Points the view at what {@link #packed} gives. */
    public void view(RecordView view) {
        view.of(record.array(), 0, record.size());
    }

    private boolean isBigAsBytes() {
        return live == null && !PackedProfile.isPacked(record.array(), 0);
    }

    private void makeLive(Slice slice, long profileKey) {
        live = Profile.read(slice.keys(), reader());
        unpackedBytes += record.size();
        record.clear(KEPT_BYTES_MAX);
        slice.keepLive(profileKey, live);
    }

    private ByteReader reader() {
        return new ByteReader(record.array(), 0, record.size());
    }
}
