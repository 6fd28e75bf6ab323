package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.table.RecordView;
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
    static final int EDGES_MAX = 255;
    static final int CONTENT_BYTES_MAX = 12 * 1024;
    private static final int EDGES_START = 2;
    static final int SEEN_BYTES = 6;
    private static final int MARK_SHIFT = 2 * Byte.SIZE;
    private static final long PACKED_NO_MARK = Long.MIN_VALUE >> MARK_SHIFT;

    private PackedProfile() {}

    /** A record's first two bytes, which tell its form and the sizes of its head's parts. */
    public static int form(RecordView record) {
        return (char) record.word(0);
    }

    private static int form(byte[] record, int offset) {
        return (record[offset] & 0xFF) | (record[offset + 1] & 0xFF) << Byte.SIZE;
    }

    public static boolean isPacked(byte[] record, int offset) {
        return isPacked(record[offset]);
    }

    public static boolean isPacked(int form) {
        return size(form) != ProfileRecord.LONG_FORM;
    }

    public static boolean hasSeen(int form) {
        return (form & 0xFF) > MEMBERS_MAX;
    }

    public static boolean hasHistories(int form) {
        return (form & (ProfileRecord.WITH_SEEN - 1)) > ProfileRecord.WITH_HISTORIES;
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

    /** The number of the member with these very bytes, or {@link IdentifierList#ABSENT}. */
    public static int indexOfSpelling(RecordView record, byte[] array, int start, int length) {
        int form = form(record);
        long wanted = LittleEndian.getPadded(array, start);
        long compared = -1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - length));
        int at = headLength(form);
        for (int member = 0, members = size(form); member < members; member++) {
            long word = record.word(at);
            // No identifier is a prefix of another, so the lengths need no comparing.
            if (((word ^ wanted) & compared) == 0 && (length <= Long.BYTES || record.has(at, array, start, length))) {
                return member;
            }
            int value = PackedIdentifier.valueStart(word);
            at += value + PackedIdentifier.valueLength(word, value == 1 ? word >>> Byte.SIZE : record.word(at + value));
        }
        return IdentifierList.ABSENT;
    }

    private static int indexOfSpelling(byte[] record, int offset, byte[] array, int start, int end) {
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
        return size(record[offset]);
    }

    private static int size(int form) {
        int size = form & (ProfileRecord.WITH_SEEN - 1);
        return size > ProfileRecord.WITH_HISTORIES ? size - ProfileRecord.WITH_HISTORIES : size;
    }

    /** The length of the record's first part, in which all its marks and seen times are. */
    public static int headLength(byte[] record, int offset) {
        return headLength(form(record, offset));
    }

    public static int headLength(int form) {
        return seenStart(form) + (hasSeen(form) ? SEEN_BYTES * size(form) : 0);
    }

    /**
     * The edges among these members: their number in the low byte, and above it the last one's. Which edges those are
     * cannot be guessed, so it does not branch on that.
     */
    public static int findEdges(RecordView record, long members) {
        int found = 0;
        int last = 0;
        for (int i = 0, count = edgeCount(form(record)); i < count; i++) {
            int isFound = joins(record.word(edgeAt(i)), members);
            found += isFound;
            last += (i - last) & -isFound;
        }
        return last << Byte.SIZE | found;
    }

    /** For a result of {@link #findEdges}. */
    public static int countOf(int edges) {
        return edges & 0xFF;
    }

    /** Whether {@link LinkFlags#needRules} holds for a pair among these members. The record must have histories. */
    public static boolean needsRules(RecordView record, long members, long ts, boolean vouched, boolean allWatched) {
        int form = form(record);
        boolean watched = allWatched || (form & ProfileRecord.WATCHED) != 0;
        for (int i = 0, count = watched || vouched ? edgeCount(form) : 0; i < count; i++) {
            long edge = record.word(edgeAt(i));
            if (joins(edge, members) == 1
                    && LinkFlags.needRules(flags(edge), edge >> MARK_SHIFT, ts, vouched, watched)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Raises these members' seen times, and the marks among them, to a time that {@link #holdsMark}, and does to the flags what
     * {@link LinkFlags#afterLink} does. Returns whether anything changed.
     *
     * @param edges what {@link #findEdges} gives for the members
     */
    public static boolean raiseMarks(RecordView record, long members, int edges, long ts, Proof proof) {
        int form = form(record);
        long risen = 0;
        for (int i = edges >>> Byte.SIZE, left = countOf(edges); left > 0; i--) {
            long edge = record.word(edgeAt(i));
            if (joins(edge, members) == 1) {
                long mark = edge >> MARK_SHIFT;
                int flags = hasHistories(form) ? LinkFlags.afterLink(flags(edge), mark, ts, proof) : flags(edge);
                long after = edge(low(edge), high(edge), Math.max(mark, ts), flags);
                record.setWord(edgeAt(i), after);
                risen |= after ^ edge;
                left--;
            }
        }
        for (long left = hasSeen(form) ? members : 0; left != 0; left &= left - 1) {
            int at = seenWordAt(seenStart(form), Long.numberOfTrailingZeros(left));
            long word = record.word(at);
            long rise = Math.max(0, ts - (word >> MARK_SHIFT)) << MARK_SHIFT;
            record.setWord(at, word + rise);
            risen |= rise;
        }
        return risen != 0;
    }

    /** Whether the member has a seen time, and {@link #raiseMarks} would raise it. */
    public static boolean isSeenBefore(RecordView record, int member, long ts) {
        int form = form(record);
        return hasSeen(form) && record.word(seenWordAt(seenStart(form), member)) >> MARK_SHIFT < ts;
    }

    /** Passes over the seen times, and returns where they start, for {@link #seen}. */
    static int skipSeen(ByteReader in, int members) {
        return in.skip(SEEN_BYTES * members);
    }

    static long seenIfAny(byte[] record, int member) {
        int form = form(record, 0);
        return hasSeen(form) ? seen(record, seenStart(form), member) : Marks.NONE;
    }

    static long seen(byte[] record, int seenStart, int member) {
        return LittleEndian.getLong(record, seenWordAt(seenStart, member)) >> MARK_SHIFT;
    }

    static void writeSeen(Profile profile, ByteWriter out) {
        for (int member = 0; member < profile.size(); member++) {
            out.i64(profile.seen(member)).resize(out.size() - (Long.BYTES - SEEN_BYTES));
        }
    }

    private static int seenStart(int form) {
        return edgeAt(edgeCount(form));
    }

    /** Where the long starts whose high bytes are this member's seen time. */
    private static int seenWordAt(int seenStart, int member) {
        return seenStart + SEEN_BYTES * (member + 1) - Long.BYTES;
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
                out.i64(edge(edges.low(edge), edges.high(edge), mark, edges.flags(edge)));
            }
        }
    }

    static int edgeCount(int form) {
        return form >>> Byte.SIZE;
    }

    static int edgeAt(int i) {
        return EDGES_START + Long.BYTES * i;
    }

    static long edge(int low, int high, long mark, int flags) {
        return mark << MARK_SHIFT | (long) high << Byte.SIZE | low | bitsOf(flags);
    }

    static int low(long edge) {
        return (int) edge & MEMBER_MASK;
    }

    static int high(long edge) {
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
