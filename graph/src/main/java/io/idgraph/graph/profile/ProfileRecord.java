package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.BitSet;

/**
 * The stored form of a profile. What a repeated link needs comes first, so that it touches few cache lines.
 *
 * <pre>
 * head     packed form: a byte of members (1 to 64), a byte of edges, 8 bytes for each edge, and 6 for each
 *          member's seen time: see {@link PackedProfile}
 *          long form: a zero byte, varints of members and edges, and for each edge its ends and its mark as varints
 * members  the packed identifiers
 * then     varints: ID, version, position of the last split, each member's age (in the long form, with its seen time)
 *          and {@link History}
 * last     the {@link Holds}, any {@link FormerHolders}, and up to the record's end the {@link FormerIds}
 * </pre>
 *
 * {@link Twins} are two zero bytes, a blob with a bit for each member of the second, and the second's ID, version and
 * last split. The long form of the first follows, with the members, edges and holds of both.
 *
 * <p>The first byte has {@link #WITH_SEEN} added. Without it, as before a tenant's upgrade, the record has no seen
 * times, and its holds no times either. The owner is not stored, since it follows from types and ages.
 *
 * <p>Only records of the fourth edition have histories and links' flags. Their packed form has up to 63 members, and its first
 * byte is their number plus {@link #WITH_HISTORIES}, and plus {@link #WATCHED} if a member is that. Their long form starts
 * with {@link #WITH_SEEN} and a zero byte, and has a byte of flags after each mark.
 */
public final class ProfileRecord {
    static final int LONG_FORM = 0;
    static final int WITH_SEEN = 0x80;
    static final int WITH_HISTORIES = 0x40;
    static final int WATCHED = 0x80;

    /** In place of the number of members. */
    static final int OTHER_FORM = 0;

    private ProfileRecord() {}

    /** Replaces the profile's content with the record's. */
    public static void read(ByteReader in, Profile profile) {
        profile.clear();
        int first = in.u8();
        boolean withSeen = first > PackedProfile.MEMBERS_MAX;
        boolean withHistories = first % WITH_SEEN > WITH_HISTORIES;
        int members = first % WITH_SEEN - (withHistories ? WITH_HISTORIES : 0);
        boolean packed = members != LONG_FORM;
        if (!packed) {
            if (!withSeen && in.skipIf(OTHER_FORM)) {
                readTwins(in, profile);
                return;
            }
            withHistories = in.skipIf(OTHER_FORM);
            members = in.count();
            profile.edges().restore(in, in.count(), members, withHistories);
        } else {
            PackedProfile.readEdges(in, profile.edges());
        }
        int seenStart = packed && withSeen ? PackedProfile.skipSeen(in, members) : 0;
        profile.members().restore(in, members);
        profile.setId(in.varint());
        profile.setVersion(in.varint());
        profile.setSplitAt(in.varint());
        for (int member = 0; member < members; member++) {
            long age = in.varint();
            long seen =
                    !withSeen ? Marks.NONE : packed ? PackedProfile.seen(in.array(), seenStart, member) : in.zigzag();
            profile.enrol(member, age, seen, withHistories ? History.read(in, age) : History.NONE);
        }
        profile.holds().restore(in, members, withSeen, withHistories);
        profile.formerHolders().restore(in, members);
        profile.formerIds().restore(in, members, profile.id());
    }

    /** Leaves the reader of a packed record at its ID, which its version follows. Returns the number of members. */
    public static int skipToIdOfPacked(ByteReader in) {
        int members = PackedProfile.size(in.array(), in.position());
        in.skip(PackedProfile.headLength(in.array(), in.position()));
        for (int member = 0; member < members; member++) {
            in.skip(PackedIdentifier.length(in.array(), in.position()));
        }
        return members;
    }

    /** A profile that fits the packed form must have no holes among its members. */
    static void write(Profile profile, ByteWriter out) {
        if (!PackedProfile.fits(profile)) {
            new LongFormWriter(profile, out).advance(Integer.MAX_VALUE);
            return;
        }
        boolean withSeen = profile.hasSeen();
        int size = profile.size();
        int form = profile.hasHistories() ? formWithHistories(profile) : withSeen ? WITH_SEEN : 0;
        PackedProfile.writeEdges(profile.edges(), out.u8(form + size));
        if (withSeen) {
            PackedProfile.writeSeen(profile, out);
        }
        profile.members().writeTo(out);
        writeNumbers(profile, out);
        writeTimes(profile, 0, size, false, out);
        profile.holds().writeTo(out.varint(profile.holds().members()), 0, size, member -> member, withSeen);
        profile.formerHolders().writeTo(out, 0, size, member -> member);
        profile.formerIds().writeTo(out, 0, size, member -> member, profile.id());
    }

    /** Arrays are sized by member numbers, so none is believed beyond the members that came. */
    static int readMember(ByteReader in, int members) {
        int member = in.smallVarint();
        if (member >= members) {
            throw new MalformedException("a profile record names a member that it does not have");
        }
        return member;
    }

    private static int formWithHistories(Profile profile) {
        boolean watched = false;
        for (int member = 0; member < profile.size(); member++) {
            watched |= profile.isWatched(member);
        }
        return WITH_HISTORIES + (watched ? WATCHED : 0);
    }

    private static void readTwins(ByteReader in, Profile first) {
        BitSet inSecond = BitSet.valueOf(in.blob());
        long id = in.varint();
        long version = in.varint();
        long splitAt = in.varint();
        read(in, first);
        Profile second = first.splitOffTwin(inSecond);
        inSecond.stream().forEach(first::countInTwin);
        first.replaceLostOwner();
        second.replaceLostOwner();
        second.setId(id);
        second.setVersion(version);
        second.setSplitAt(splitAt);
    }

    static void writeNumbers(Profile profile, ByteWriter out) {
        out.varint(profile.id()).varint(profile.version()).varint(profile.splitAt());
    }

    static void writeTimes(Profile profile, int from, int to, boolean withSeen, ByteWriter out) {
        IdentifierList members = profile.members();
        for (int member = from; member < to; member++) {
            if (!members.isHole(member)) {
                out.varint(profile.age(member));
                if (withSeen) {
                    out.zigzag(profile.seen(member));
                }
                if (profile.hasHistories()) {
                    History.write(profile.history(member), profile.age(member), out);
                }
            }
        }
    }
}
