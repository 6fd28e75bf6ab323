package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;

/**
 * Works in place on the packed form of a {@link ProfileRecord}. An edge is one long: a byte for each end, and 48 bits
 * of mark, which reach some 4,000 years either side of 1970. A profile with a mark beyond that takes the long form. A
 * seen time is 48 such bits alone. A
 * set of members is a long with one bit for each.
 */
public final class PackedProfile {
    public static final int MEMBERS_MAX = Long.SIZE;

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
        return (record[offset] & ProfileRecord.WITH_SEEN) != 0;
    }

    /** Whether the profile is stored as bytes, rather than kept as an object. */
    public static boolean fits(Profile profile) {
        Edges edges = profile.edges();
        if (profile.size() > MEMBERS_MAX
                || profile.twins() != null
                || edges.size() > EDGES_MAX
                || profile.members().byteSize()
                                + profile.holds().contentBytes()
                                + Long.BYTES * profile.formerIds().count()
                        > CONTENT_BYTES_MAX) {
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
        return record[offset] & (ProfileRecord.WITH_SEEN - 1);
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

    /**
     * Raises these members' seen times, and the marks among them, to a time that {@link #holdsMark}. Returns whether
     * any rose. Which edges those are cannot be guessed, so it does not branch on that.
     */
    public static boolean raiseMarks(byte[] record, int offset, long members, long ts) {
        long risen = 0;
        for (int i = 0, count = edgeCount(record, offset); i < count; i++) {
            long edge = edge(record, offset, i);
            long rise = rise(edge, members, ts);
            LittleEndian.putLong(record, offset + EDGES_START + Long.BYTES * i, edge + rise);
            risen |= rise;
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

    /** False also for a record that is not packed, or has no seen times. */
    public static boolean wereAllSeenFrom(byte[] record, long ts) {
        boolean all = isPacked(record, 0) && hasSeen(record, 0);
        for (int member = 0; all && member < size(record, 0); member++) {
            all = seen(record, seenStart(record, 0), member) >= ts;
        }
        return all;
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
            edges.add(low(edge), high(edge), mark == PACKED_NO_MARK ? Marks.NONE : mark);
        }
    }

    static void writeEdges(Edges edges, ByteWriter out) {
        out.u8(edges.size());
        for (int edge = 0; edge < edges.slots(); edge++) {
            if (!edges.isHole(edge)) {
                long mark = Math.max(edges.mark(edge), PACKED_NO_MARK);
                out.i64(mark << MARK_SHIFT | (long) edges.high(edge) << Byte.SIZE | edges.low(edge));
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
        return (int) edge & 0xFF;
    }

    private static int high(long edge) {
        return (int) edge >> Byte.SIZE & 0xFF;
    }

    /** 1 if both ends are among the members, else 0. */
    private static int joins(long edge, long members) {
        return (int) (members >>> low(edge) & members >>> high(edge) & 1);
    }
}
