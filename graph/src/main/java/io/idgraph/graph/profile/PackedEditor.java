package io.idgraph.graph.profile;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.table.RecordView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;

/**
 * Adds members and edges to a packed {@link ProfileRecord} without making a {@link Profile} of it. What does not change is
 * copied in runs. It takes only a record that has histories, and no holds or split. Reused.
 */
public final class PackedEditor {
    private static final int MEMBERS_MAX = PackedProfile.MEMBERS_MAX - 1;
    private static final int ROOM = MEMBERS_MAX + Event.IDENTIFIERS_MAX + 1;
    private static final int PAIRS_MAX = Event.IDENTIFIERS_MAX * (Event.IDENTIFIERS_MAX - 1) / 2;
    private static final byte[] NOTHING = {};

    private final RecordView view = new RecordView();
    private byte[] record = NOTHING;
    private int recordLength;
    private int storedMembers;
    private int storedEdges;
    private int formerIdsAt;
    private long id;
    private long version;

    // Where each stored member's identifier and age start, and the last ones end.
    private final int[] identifiersAt = new int[ROOM];
    private final int[] agesAt = new int[ROOM];

    private final long[] ages = new long[ROOM];
    private final long[] histories = new long[ROOM];
    private final long[] neighbours = new long[ROOM];
    private final long[] seen = new long[ROOM];
    private long changedHistories;

    /** A byte for each kind. */
    private long kindCounts;

    private int size;
    private final ByteWriter addedIdentifiers = new ByteWriter();
    private final long[] addedEdges = new long[PAIRS_MAX];
    private int addedEdgeCount;
    private final ByteWriter addedFormerIds = new ByteWriter();

    /** Begins a profile that has no record yet. */
    public void openEmpty() {
        record = NOTHING;
        recordLength = 0;
        storedMembers = 0;
        storedEdges = 0;
        formerIdsAt = 0;
        kindCounts = 0;
        forgetEdits();
    }

    /** Returns false if the record is not of the kind that it takes. It must be a copy, since marks are raised in it. */
    public boolean open(byte[] copy, int length) {
        int form = PackedProfile.form(view.of(copy, 0, length));
        if (!PackedProfile.isPacked(form) || !PackedProfile.hasHistories(form)) {
            return false;
        }
        record = copy;
        recordLength = length;
        storedMembers = PackedProfile.size(copy, 0);
        storedEdges = PackedProfile.edgeCount(form);
        forgetEdits();
        var in = new ByteReader(copy, 0, length);
        in.skip(readIdentifiers(PackedProfile.headLength(copy, 0)));
        id = in.varint();
        version = in.varint();
        if (!in.skipIf(0)) {
            return false;
        }
        for (int member = 0; member < storedMembers; member++) {
            agesAt[member] = in.position();
            ages[member] = in.varint();
            histories[member] = History.read(in, ages[member]);
        }
        agesAt[storedMembers] = in.position();
        formerIdsAt = in.position() + 1;
        for (int i = 0; i < storedEdges; i++) {
            long edge = LittleEndian.getLong(copy, PackedProfile.edgeAt(i));
            join(PackedProfile.low(edge), PackedProfile.high(edge));
        }
        return in.skipIf(0);
    }

    public long id() {
        return id;
    }

    public long version() {
        return version;
    }

    public int size() {
        return size;
    }

    public int linkedPairs() {
        return storedEdges + addedEdgeCount;
    }

    public int count(Kind kind) {
        return (int) (kindCounts >>> (Byte.SIZE * kind.ordinal())) & 0xFF;
    }

    public boolean hasFormerIds() {
        return formerIdsAt < recordLength;
    }

    /** The number of the stored member with these very bytes, or {@link IdentifierList#ABSENT}. */
    public int indexOf(byte[] array, int offset, int length) {
        for (int member = 0; member < storedMembers; member++) {
            if (PackedIdentifier.isAt(record, identifiersAt[member], array, offset, length)) {
                return member;
            }
        }
        return IdentifierList.ABSENT;
    }

    /** Of the stored members. */
    public int owner() {
        int owner = 0;
        long best = Long.MAX_VALUE;
        for (int member = 0; member < storedMembers; member++) {
            long rank = Seniors.Role.of(record, identifiersAt[member]).rankOf(ages[member]);
            owner = rank < best ? member : owner;
            best = Math.min(rank, best);
        }
        return owner;
    }

    /** Where a stored member's identifier lies in the record. */
    public int offset(int member) {
        return identifiersAt[member];
    }

    public long age(int member) {
        return ages[member];
    }

    /** For a stored member. */
    public long seen(int member) {
        return PackedProfile.seen(record, PackedProfile.edgeAt(storedEdges), member);
    }

    public long history(int member) {
        return histories[member];
    }

    public void setHistory(int member, long history) {
        changedHistories |= history == histories[member] ? 0 : 1L << member;
        histories[member] = history;
    }

    public boolean areLinked(int a, int b) {
        return (neighbours[a] >>> b & 1) != 0;
    }

    public int degree(int member) {
        return Long.bitCount(neighbours[member]);
    }

    /** Whether the record stays packed with so many more members, edges and bytes of identifiers. */
    public boolean hasRoomFor(int members, int edges, int bytes) {
        int storedBytes = storedMembers == 0 ? 0 : identifiersAt[storedMembers] - identifiersAt[0];
        return size + members <= MEMBERS_MAX
                && linkedPairs() + edges <= PackedProfile.EDGES_MAX
                && storedBytes + bytes <= PackedProfile.CONTENT_BYTES_MAX;
    }

    /** Returns the member's number. Its history is blank. */
    public int add(byte[] array, int offset, int length, long age, long seenAt) {
        addedIdentifiers.raw(array, offset, length);
        kindCounts += countOf(array, offset);
        ages[size] = age;
        seen[size] = seenAt;
        histories[size] = History.BLANK;
        neighbours[size] = 0;
        return size++;
    }

    /** Those that {@link #add} was given, end to end. */
    public ByteWriter addedIdentifiers() {
        return addedIdentifiers;
    }

    /** For the member that was added last. */
    public void addFormerId(long formerId) {
        addedFormerIds.varint(size - 1).zigzag(formerId - id);
    }

    /** The mark must be one that {@link PackedProfile#holdsMark}. */
    public void link(int a, int b, long mark, int flags) {
        addedEdges[addedEdgeCount++] = PackedProfile.edge(Math.min(a, b), Math.max(a, b), mark, flags);
        join(a, b);
    }

    /** See {@link PackedProfile#needsRules}. The members, here and in the next, are a set of stored ones. */
    public boolean needsRules(long members, long ts, boolean vouched) {
        return PackedProfile.needsRules(view, members, ts, vouched, vouched);
    }

    public void raiseMarks(long members, long ts, Proof proof) {
        PackedProfile.raiseMarks(view, members, PackedProfile.findEdges(view, members), ts, proof);
    }

    /** Writes what {@link ProfileRecord} would, given that no member {@linkplain Profile#isWatched is watched}. */
    public void writeTo(ByteWriter out, long newId, long newVersion) {
        out.u8(ProfileRecord.WITH_HISTORIES + size).u8(linkedPairs());
        int seenAt = PackedProfile.edgeAt(storedEdges);
        copy(PackedProfile.edgeAt(0), seenAt, out);
        for (int i = 0; i < addedEdgeCount; i++) {
            out.i64(addedEdges[i]);
        }
        copy(seenAt, identifiersAt[0], out);
        for (int member = storedMembers; member < size; member++) {
            out.lowBytes(seen[member], PackedProfile.SEEN_BYTES);
        }
        copy(identifiersAt[0], identifiersAt[storedMembers], out);
        out.raw(addedIdentifiers.array(), 0, addedIdentifiers.size());
        out.varint(newId).varint(newVersion).u8(0);
        writeAgesAndHistories(out);
        copy(formerIdsAt, recordLength, out.u8(0));
        out.raw(addedFormerIds.array(), 0, addedFormerIds.size());
    }

    private void writeAgesAndHistories(ByteWriter out) {
        int copiedTo = agesAt[0];
        for (long left = changedHistories & ((1L << storedMembers) - 1); left != 0; left &= left - 1) {
            int member = Long.numberOfTrailingZeros(left);
            copy(copiedTo, agesAt[member], out);
            History.write(histories[member], ages[member], out.varint(ages[member]));
            copiedTo = agesAt[member + 1];
        }
        copy(copiedTo, agesAt[storedMembers], out);
        for (int member = storedMembers; member < size; member++) {
            History.write(histories[member], ages[member], out.varint(ages[member]));
        }
    }

    private void copy(int from, int to, ByteWriter out) {
        if (storedMembers > 0 && to > from) {
            out.raw(record, from, to - from);
        }
    }

    /** Returns where they end. */
    private int readIdentifiers(int start) {
        int at = start;
        long counts = 0;
        for (int member = 0; member < storedMembers; member++) {
            identifiersAt[member] = at;
            neighbours[member] = 0;
            counts += countOf(record, at);
            at += PackedIdentifier.length(record, at);
        }
        identifiersAt[storedMembers] = at;
        kindCounts = counts;
        return at;
    }

    private static long countOf(byte[] array, int offset) {
        return 1L << (Byte.SIZE * PackedIdentifier.countsAs(array, offset).ordinal());
    }

    private void join(int a, int b) {
        neighbours[a] |= 1L << b;
        neighbours[b] |= 1L << a;
    }

    private void forgetEdits() {
        size = storedMembers;
        changedHistories = 0;
        addedEdgeCount = 0;
        addedIdentifiers.resize(0);
        addedFormerIds.resize(0);
    }
}
