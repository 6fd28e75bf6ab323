package io.idgraph.graph.slice;

import io.idgraph.graph.slice.Mutations.Kind;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;

/** Walks {@link Mutations} in place, and checks their form. It starts before the first. */
public final class MutationCursor {

    private static final Kind[] KINDS = Kind.values();

    /** What a mutation can mean to an epoch that was planned without it. */
    public enum Meaning {
        NOTHING,
        POINTS_AT_HANDLE,
        SETS_ENTRY,
        RAISES_MARKS,
        REPLACES_MARKS,
        RESHAPES_PROFILE
    }

    final byte[] bytes;
    private final int limit;

    // A mutation has up to two fields. Each is a number, or a length and the place of that many bytes.
    long first;
    int firstAt;
    long second;
    int secondAt;

    private int start;
    private int end;
    private int head;
    private long key;

    /** The reader stays where it is. */
    public MutationCursor(ByteReader mutations) {
        bytes = mutations.array();
        end = mutations.position();
        limit = end + mutations.remaining();
    }

    /** One that has come to the mutation that starts here. */
    public static MutationCursor at(byte[] mutations, int start) {
        var cursor = new MutationCursor(new ByteReader(mutations, start, mutations.length - start));
        cursor.next();
        return cursor;
    }

    public boolean next() {
        if (end == limit) {
            return false;
        }
        start = end;
        // One word has the kind, the table, the key and the first byte after that, which is mostly a whole length.
        long word = LittleEndian.getPadded(bytes, start);
        head = (int) word & 0xFF;
        key = word >>> Byte.SIZE & (Keys.END - 1);
        if (head >>> Mutations.TABLE_BITS >= KINDS.length) {
            throw new MalformedException("unknown kind of mutation");
        }
        Kind kind = kind();
        if (kind.hasBlobs && word >= 0) {
            first = word >>> (Long.SIZE - Byte.SIZE);
            firstAt = start + Long.BYTES;
            end = firstAt + (int) first;
        } else {
            end = start + Mutations.START_BYTES;
            first = kind.fields > 0 ? readField(kind.hasBlobs) : 0;
            firstAt = end - (int) first;
        }
        if (kind.fields > 1) {
            second = readField(kind.hasBlobs);
            secondAt = end - (int) second;
        }
        if (end > limit) {
            throw new MalformedException("input is cut short");
        }
        return true;
    }

    public long key() {
        return key;
    }

    /** Where in its array the mutation starts. */
    public int start() {
        return start;
    }

    public Meaning meaning() {
        return switch (kind()) {
            case ADD_TO_INDEX, MOVE_IN_INDEX -> Meaning.POINTS_AT_HANDLE;
            case PUT, DELETE -> table() == Table.PROFILES ? Meaning.RESHAPES_PROFILE : Meaning.NOTHING;
            case PUT_MARKED -> Meaning.REPLACES_MARKS;
            case PUT_ENTRY, DELETE_ENTRY ->
                table() == Table.PAIRS || table() == Table.OPS ? Meaning.SETS_ENTRY : Meaning.NOTHING;
            case RAISE_MARKS -> Meaning.RAISES_MARKS;
            case REMOVE_FROM_INDEX, DROP_RANGE, EXPECT -> Meaning.NOTHING;
        };
    }

    /** Whether it replaces or deletes a profile's whole {@link #record}. */
    public boolean replacesProfile() {
        Meaning meaning = meaning();
        return meaning == Meaning.RESHAPES_PROFILE || meaning == Meaning.REPLACES_MARKS;
    }

    /** The one that it points an index entry at. */
    public long handle() {
        return kind() == Kind.MOVE_IN_INDEX ? second : first;
    }

    /** What it puts, which is empty if it deletes. */
    public ByteReader record() {
        return new ByteReader(bytes, firstAt, (int) first);
    }

    public void copyTo(ByteWriter out) {
        out.raw(bytes, start, end - start);
    }

    public int end() {
        return end;
    }

    Kind kind() {
        return KINDS[head >>> Mutations.TABLE_BITS];
    }

    public Table table() {
        return Mutations.tableOf(head);
    }

    /** Whether another mutation follows, and is to this table. */
    boolean goesOnIn(Table table) {
        return end < limit && Mutations.tableOf(bytes[end]) == table;
    }

    private long readField(boolean isBlob) {
        if (isBlob && end < limit && bytes[end] >= 0) {
            int length = bytes[end];
            end += 1 + length;
            return length;
        }
        var in = new ByteReader(bytes, end, limit - end);
        long value = in.varint();
        if (isBlob) {
            in.skip(Math.clamp(value, -1, Integer.MAX_VALUE));
        }
        end = in.position();
        return value;
    }
}
