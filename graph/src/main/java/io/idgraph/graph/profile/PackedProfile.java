package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;

/**
 * Works in place on the packed form of a {@link ProfileRecord}. An edge is one long: for each end a byte, whose two high bits
 * are {@link LinkFlags}, and 48 bits
 * of mark, which reach some 4,000 years either side of 1970. A profile with a mark beyond that takes the long form. A
 * seen time is 48 such bits alone. A
 * set of members is a long with one bit for each.
 */
public final class PackedProfile {
    public static final int MEMBERS_MAX = Long.SIZE;

    private static final int MEMBER_BITS = 6;
    private static final int MEMBER_MASK = MEMBERS_MAX - 1;
    private static final int EDGES_MAX = 255;
    private static final int CONTENT_BYTES_MAX = 12 * 1024;
    private static final int EDGES_START = 2;
    private static final int SEEN_BYTES = 6;
    private static final int MARK_SHIFT = 2 * Byte.SIZE;
    private static final long PACKED_NO_MARK = Long.MIN_VALUE >> MARK_SHIFT;

    private PackedProfile() {}

    public static boolean isPacked(byte[] record, int offset) {
        return size(record, offset) != ProfileRecord.LONG_FORM;
    }

    public static boolean hasSeen(byte[] record, int offset) {
        return (record[offset] & 0xFF) > MEMBERS_MAX;
    }

    public static boolean hasHistories(byte[] record, int offset) {
        return (record[offset] & (ProfileRecord.WITH_SEEN - 1)) > ProfileRecord.WITH_HISTORIES;
    }

    /** Whether the profile is stored as bytes, rather than kept as an object. */
    public static boolean fits(Profile profile) {
        Edges edges = profile.edges();
        if (profile.size() > MEMBERS_MAX - (profile.hasHistories() ? 1 : 0)
                || profile.twins() != null
                || edges.size() > EDGES_MAX
                || profile.members().byteSize() + profile.holds().contentBytes() > CONTENT_BYTES_MAX) {
            return false;
        }
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge) && !holdsMark(edges.mark(edge)) && edges.mark(edge) != Marks.NONE) {
                return false;
            }
        }
        return true;
    }

    /** Whether a mark can be raised to this time in place. */
    public static boolean holdsMark(long ts) {
        return ts > PACKED_NO_MARK && ts < -PACKED_NO_MARK;
    }

    /** The nearest time that {@link #holdsMark}. */
    static long nearestMark(long ts) {
        return Math.clamp(ts, PACKED_NO_MARK + 1, -PACKED_NO_MARK - 1);
    }

    /** The identifier's member number, in whichever spelling it is here, or {@link IdentifierList#ABSENT}. */
    public static int indexOf(byte[] record, int offset, byte[] array, int start, int end) {
        int found = indexOfSpelling(record, offset, array, start, end);
        if (found != IdentifierList.ABSENT || !HashedEmails.isEither(array, start)) {
            return found;
        }
        int at = offset + headLength(record, offset);
        for (int member = 0, members = size(record, offset); member < members; member++) {
            if (HashedEmails.areAddressAndHash(record, at, array, start)) {
                return member;
            }
            at += PackedIdentifier.length(record, at);
        }
        return IdentifierList.ABSENT;
    }

    /** The same for a member with these very bytes. */
    public static int indexOfSpelling(byte[] record, int offset, byte[] array, int start, int end) {
        int at = offset + headLength(record, offset);
        for (int member = 0, members = size(record, offset); member < members; member++) {
            if (PackedIdentifier.isAt(record, at, array, start, end - start)) {
                return member;
            }
            at += PackedIdentifier.length(record, at);
        }
        return IdentifierList.ABSENT;
    }

    public static int size(byte[] record, int offset) {
        int size = record[offset] & (ProfileRecord.WITH_SEEN - 1);
        return size > ProfileRecord.WITH_HISTORIES ? size - ProfileRecord.WITH_HISTORIES : size;
    }

    /** The length of the record's first part, in which all its marks and seen times are. */
    public static int headLength(byte[] record, int offset) {
        return seenStart(record, offset) + (hasSeen(record, offset) ? SEEN_BYTES * size(record, offset) : 0);
    }

    /** How many of the pairs among these members are linked. */
    public static int countEdges(byte[] record, int offset, long members) {
        int found = 0;
        for (int i = 0, count = edgeCount(record, offset); i < count; i++) {
            found += joins(edge(record, offset, i), members);
        }
        return found;
    }

    /** Whether {@link LinkFlags#needRules} holds for a pair among these members. The record must have histories. */
    public static boolean needsRules(byte[] record, int offset, long members, long ts, boolean vouched) {
        boolean watched = (record[offset] & ProfileRecord.WATCHED) != 0;
        for (int i = 0, count = watched || vouched ? edgeCount(record, offset) : 0; i < count; i++) {
            long edge = edge(record, offset, i);
            if (LinkFlags.needRules(flags(edge), edge >> MARK_SHIFT, ts, vouched, watched)
                    && joins(edge, members) == 1) {
                return true;
            }
        }
        return false;
    }

    /**
     * Raises these members' seen times, and the marks among them, to a time that {@link #holdsMark}, and does to the flags what
     * {@link LinkFlags#afterLink} does. Returns whether anything changed.
     * Which edges those are cannot be guessed, so it does not branch on that.
     */
    public static boolean raiseMarks(byte[] record, int offset, long members, long ts, boolean vouched) {
        long risen = 0;
        long confirmed = hasHistories(record, offset) ? bitsOf(LinkFlags.CONFIRMED) : 0;
        long alwaysSet = vouched ? confirmed : 0;
        long cleared = vouched ? bitsOf(LinkFlags.DOUBTED) : 0;
        long today = Marks.startOfDay(ts);
        for (int i = 0, count = edgeCount(record, offset); i < count; i++) {
            long edge = edge(record, offset, i);
            long mark = edge >> MARK_SHIFT;
            long named = -joins(edge, members);
            long ofAnEarlierDay = ((mark - today) & (Marks.FIRST_DATE - 1 - mark)) >> (Long.SIZE - 1);
            long set = (alwaysSet | (confirmed & ofAnEarlierDay)) & named;
            long after = ((edge + rise(edge, members, ts)) | set) & ~(cleared & named);
            LittleEndian.putLong(record, offset + EDGES_START + Long.BYTES * i, after);
            risen |= after ^ edge;
        }
        int seenStart = offset + seenStart(record, offset);
        for (long left = hasSeen(record, offset) ? members : 0; left != 0; left &= left - 1) {
            int at = seenWordAt(seenStart, Long.numberOfTrailingZeros(left));
            long word = LittleEndian.getLong(record, at);
            long rise = Math.max(0, ts - (word >> MARK_SHIFT)) << MARK_SHIFT;
            LittleEndian.putLong(record, at, word + rise);
            risen |= rise;
        }
        return risen != 0;
    }

    /** Passes over the seen times, and returns where they start, for {@link #seen}. */
    static int skipSeen(ByteReader in, int members) {
        return in.skip(SEEN_BYTES * members);
    }

    static long seen(byte[] record, int seenStart, int member) {
        return LittleEndian.getLong(record, seenWordAt(seenStart, member)) >> MARK_SHIFT;
    }

    static void writeSeen(Profile profile, ByteWriter out) {
        for (int member = 0; member < profile.size(); member++) {
            out.i64(profile.seen(member)).resize(out.size() - (Long.BYTES - SEEN_BYTES));
        }
    }

    private static int seenStart(byte[] record, int offset) {
        return EDGES_START + Long.BYTES * edgeCount(record, offset);
    }

    /** Where the long starts whose high bytes are this member's seen time. */
    private static int seenWordAt(int seenStart, int member) {
        return seenStart + SEEN_BYTES * (member + 1) - Long.BYTES;
    }

    private static long rise(long edge, long members, long ts) {
        long lag = ts - (edge >> MARK_SHIFT);
        return (lag & ~(lag >> (Long.SIZE - 1)) & -joins(edge, members)) << MARK_SHIFT;
    }

    static void readEdges(ByteReader in, Edges edges) {
        int count = in.u8();
        edges.reserve(count);
        for (int i = 0; i < count; i++) {
            long edge = in.i64();
            long mark = edge >> MARK_SHIFT;
            edges.add(low(edge), high(edge), mark == PACKED_NO_MARK ? Marks.NONE : mark, flags(edge));
        }
    }

    static void writeEdges(Edges edges, ByteWriter out) {
        out.u8(edges.size());
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge)) {
                long mark = Math.max(edges.mark(edge), PACKED_NO_MARK);
                out.i64(mark << MARK_SHIFT
                        | (long) edges.high(edge) << Byte.SIZE
                        | edges.low(edge)
                        | bitsOf(edges.flags(edge)));
            }
        }
    }

    private static int edgeCount(byte[] record, int offset) {
        return record[offset + 1] & 0xFF;
    }

    private static long edge(byte[] record, int offset, int i) {
        return LittleEndian.getLong(record, offset + EDGES_START + Long.BYTES * i);
    }

    private static int low(long edge) {
        return (int) edge & MEMBER_MASK;
    }

    private static int high(long edge) {
        return (int) edge >> Byte.SIZE & MEMBER_MASK;
    }

    private static int flags(long edge) {
        return ((int) edge >> MEMBER_BITS & 3) | ((int) edge >> (2 * MEMBER_BITS) & 12);
    }

    private static long bitsOf(int flags) {
        return (flags & 3L) << MEMBER_BITS | (flags & 12L) << (2 * MEMBER_BITS);
    }

    /** 1 if both ends are among the members, else 0. */
    private static int joins(long edge, long members) {
        return (int) (members >>> low(edge) & members >>> high(edge) & 1);
    }
}
