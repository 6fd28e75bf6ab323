package io.idgraph.graph.slice;

import io.idgraph.graph.table.SlotTable;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The one format for checkpoints, read sets, write sets and range moves. Each mutation is a byte for its kind and
 * table, a six-byte key, and what the kind needs. Streams can be joined end to end.
 */
public final class Mutations {
    public static final int LOOKUP_NAME_BYTES = 6;

    private static final int KEY_BYTES = 6;
    static final int START_BYTES = 1 + KEY_BYTES;
    static final int TABLE_BITS = 3;
    private static final Table[] TABLES = Table.values();

    /** The order is part of the stored format. */
    enum Kind {
        ADD_TO_INDEX(1, false),
        REMOVE_FROM_INDEX(1, false),
        PUT(1, true),
        DELETE(0, false),
        PUT_ENTRY(2, true),
        DELETE_ENTRY(1, true),
        DROP_RANGE(1, false),
        RAISE_MARKS(1, true),
        EXPECT(2, false),
        MOVE_IN_INDEX(2, false),
        /** A {@link #PUT} of a profile in which only marks have changed. */
        PUT_MARKED(1, true);

        /** How many follow the key. */
        final int fields;

        /** Otherwise the fields are varints. */
        final boolean hasBlobs;

        Kind(int fields, boolean hasBlobs) {
            this.fields = fields;
            this.hasBlobs = hasBlobs;
        }
    }

    private Mutations() {}

    public static void writeKey(ByteWriter out, long key) {
        out.lowBytes(key, KEY_BYTES);
    }

    public static long readKey(ByteReader in) {
        int at = in.skip(KEY_BYTES);
        long low = LittleEndian.getInt(in.array(), at) & 0xFFFFL;
        return Integer.toUnsignedLong(LittleEndian.getInt(in.array(), at + 2)) << 16 | low;
    }

    public static void addToIndex(ByteWriter out, long key, long handle) {
        start(out, Kind.ADD_TO_INDEX, Table.INDEX, key).varint(handle);
    }

    static void removeFromIndex(ByteWriter out, long key, long handle) {
        start(out, Kind.REMOVE_FROM_INDEX, Table.INDEX, key).varint(handle);
    }

    static void moveInIndex(ByteWriter out, long key, long fromHandle, long toHandle) {
        start(out, Kind.MOVE_IN_INDEX, Table.INDEX, key).varint(fromHandle).varint(toHandle);
    }

    static void put(ByteWriter out, Table table, long key, byte[] record, int offset, int length) {
        start(out, Kind.PUT, table, key).varint(length).raw(record, offset, length);
    }

    /** Turns the {@link #put} that starts here into one that says that only marks have changed. */
    static void noteOnlyMarksChanged(ByteWriter out, int start) {
        out.array()[start] = (byte) (Kind.PUT_MARKED.ordinal() << TABLE_BITS | Table.PROFILES.ordinal());
    }

    static void delete(ByteWriter out, Table table, long key) {
        start(out, Kind.DELETE, table, key);
    }

    /** Sets one entry of a {@link Bucket}, or removes it if the value is null, without knowing the others. */
    static void setEntry(ByteWriter out, Table table, long key, byte[] name, byte @Nullable [] value) {
        start(out, value == null ? Kind.DELETE_ENTRY : Kind.PUT_ENTRY, table, key)
                .blob(name);
        if (value != null) {
            out.blob(value);
        }
    }

    /** The name has the size of a key, and the value fewer than 128 bytes. */
    public static void putLookupEntry(ByteWriter out, long key, long name, ByteWriter value) {
        long valueLength = (long) value.size() << (Long.SIZE - Byte.SIZE);
        start(out, Kind.PUT_ENTRY, Table.LOOKUP, key)
                .i64(valueLength | name << Byte.SIZE | LOOKUP_NAME_BYTES)
                .fewBytes(value.array(), 0, value.size());
    }

    public static void deleteLookupEntry(ByteWriter out, long key, byte[] name) {
        setEntry(out, Table.LOOKUP, key, name, null);
    }

    /** Removes from every table the keys from {@code from} up to but not including {@code to}. */
    public static void dropRange(ByteWriter out, long from, long to) {
        start(out, Kind.DROP_RANGE, Table.INDEX, from).varint(to);
    }

    /** Changes no record. Says how many are about to be added in a range, so that the table can grow in one step. */
    static void expect(ByteWriter out, Table table, long from, long to, int count) {
        start(out, Kind.EXPECT, table, from).varint(to).varint(count);
    }

    /** A blob of what {@code Marks.write} writes must follow. */
    public static ByteWriter startRaisingMarks(ByteWriter out, long profileKey) {
        return start(out, Kind.RAISE_MARKS, Table.PROFILES, profileKey);
    }

    /** Throws a {@link MalformedException} unless this is a write set in form. It does not look inside records. */
    public static void checkWriteSet(ByteReader in) {
        for (var mutation = new MutationCursor(in); mutation.next(); ) {
            Table table = mutation.table();
            boolean sound = switch (mutation.kind()) {
                case ADD_TO_INDEX, REMOVE_FROM_INDEX -> SlotTable.isValue(mutation.first);
                case MOVE_IN_INDEX -> SlotTable.isValue(mutation.first) && SlotTable.isValue(mutation.second);
                case DROP_RANGE -> mutation.first >= mutation.key() && mutation.first <= 1L << (KEY_BYTES * Byte.SIZE);
                case PUT, PUT_MARKED, DELETE, PUT_ENTRY, DELETE_ENTRY, RAISE_MARKS -> table != Table.INDEX;
                case EXPECT -> false;
            };
            if (!sound) {
                throw new MalformedException("a mutation is out of range");
            }
        }
    }

    static Table tableOf(int head) {
        int code = head & ((1 << TABLE_BITS) - 1);
        if (code >= TABLES.length) {
            throw new MalformedException("unknown kind of mutation");
        }
        return TABLES[code];
    }

    private static ByteWriter start(ByteWriter out, Kind kind, Table table, long key) {
        int head = kind.ordinal() << TABLE_BITS | table.ordinal();
        return out.lowBytes(key << Byte.SIZE | head, START_BYTES);
    }
}
