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
    private static final int TABLE_BITS = 3;
    private static final Kind[] KINDS = Kind.values();
    private static final Table[] TABLES = Table.values();

    /** The order is part of the stored format. */
    enum Kind {
        ADD_TO_INDEX,
        REMOVE_FROM_INDEX,
        PUT,
        DELETE,
        PUT_ENTRY,
        DELETE_ENTRY,
        DROP_RANGE,
        RAISE_MARKS,
        EXPECT,
        MOVE_IN_INDEX,
        /** A {@link #PUT} of a profile in which only marks have changed. */
        PUT_MARKED
    }

    /** What a mutation can mean to an epoch that was planned without it. */
    public enum Meaning {
        POINTS_AT_HANDLE,
        SETS_ENTRY,
        RAISES_MARKS,
        REPLACES_MARKS,
        RESHAPES_PROFILE
    }

    /** The value is the handle if the meaning has one, and else where in its array the mutation starts. */
    public interface Visitor {
        void visit(Meaning meaning, long key, long value);
    }

    private Mutations() {}

    public static void writeKey(ByteWriter out, long key) {
        out.i64(key).resize(out.size() - (Long.BYTES - KEY_BYTES));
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

    /** The name has the size of a key. */
    public static void putLookupEntry(ByteWriter out, long key, long name, ByteWriter value) {
        writeKey(start(out, Kind.PUT_ENTRY, Table.LOOKUP, key).u8(LOOKUP_NAME_BYTES), name);
        out.varint(value.size()).raw(value.array(), 0, value.size());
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
        while (in.hasMore()) {
            int head = in.u8();
            Kind kind = kindOf(head);
            Table table = tableOf(head);
            long key = readKey(in);
            boolean sound = switch (kind) {
                case ADD_TO_INDEX, REMOVE_FROM_INDEX -> SlotTable.isValue(in.varint());
                case MOVE_IN_INDEX -> {
                    long from = in.varint();
                    yield SlotTable.isValue(in.varint()) && SlotTable.isValue(from);
                }
                case DROP_RANGE -> {
                    long end = in.varint();
                    yield end >= key && end <= 1L << (KEY_BYTES * Byte.SIZE);
                }
                case PUT, PUT_MARKED, DELETE, PUT_ENTRY, DELETE_ENTRY, RAISE_MARKS -> {
                    skipBody(kind, in);
                    yield table != Table.INDEX;
                }
                case EXPECT -> false;
            };
            if (!sound) {
                throw new MalformedException("a mutation is out of range");
            }
        }
    }

    /** Visits the mutations that have a {@link Meaning}, and leaves the reader where it is. */
    public static void forEach(ByteReader mutations, Visitor visitor) {
        ByteReader in = mutations.fork();
        while (in.hasMore()) {
            int start = in.position();
            int head = in.u8();
            long key = readKey(in);
            Kind kind = kindOf(head);
            if (kind == Kind.MOVE_IN_INDEX) {
                in.varint(); // The old handle.
            }
            if (kind == Kind.ADD_TO_INDEX || kind == Kind.MOVE_IN_INDEX) {
                visitor.visit(Meaning.POINTS_AT_HANDLE, key, in.varint());
                continue;
            }
            skipBody(kind, in);
            Meaning meaning = switch (kind) {
                case PUT, DELETE -> tableOf(head) == Table.PROFILES ? Meaning.RESHAPES_PROFILE : null;
                case PUT_MARKED -> Meaning.REPLACES_MARKS;
                case PUT_ENTRY, DELETE_ENTRY ->
                    tableOf(head) == Table.PAIRS || tableOf(head) == Table.OPS ? Meaning.SETS_ENTRY : null;
                case RAISE_MARKS -> Meaning.RAISES_MARKS;
                case ADD_TO_INDEX, MOVE_IN_INDEX, REMOVE_FROM_INDEX, DROP_RANGE, EXPECT -> null;
            };
            if (meaning != null) {
                visitor.visit(meaning, key, start);
            }
        }
    }

    /** Copies the one mutation that starts here. */
    public static void copy(byte[] mutations, int start, ByteWriter out) {
        ByteReader in = new ByteReader(mutations, start, mutations.length - start);
        Kind kind = kindOf(in.u8());
        in.skip(KEY_BYTES);
        skipBody(kind, in);
        out.raw(mutations, start, in.position() - start);
    }

    /** The record of the profile whose replacement starts here. It is empty if the profile is deleted. */
    public static ByteReader recordAt(byte[] mutations, int start) {
        ByteReader in = new ByteReader(mutations, start, mutations.length - start);
        Kind kind = kindOf(in.u8());
        in.skip(KEY_BYTES);
        return kind == Kind.DELETE ? new ByteReader(mutations, start, 0) : in.nested();
    }

    static void skipBody(Kind kind, ByteReader in) {
        switch (kind) {
            case ADD_TO_INDEX, REMOVE_FROM_INDEX, DROP_RANGE -> in.varint();
            case PUT, PUT_MARKED, DELETE_ENTRY, RAISE_MARKS -> in.skip(in.count());
            case PUT_ENTRY -> {
                in.skip(in.count());
                in.skip(in.count());
            }
            case EXPECT, MOVE_IN_INDEX -> {
                in.varint();
                in.varint();
            }
            case DELETE -> {}
        }
    }

    static Kind kindOf(int head) {
        return constant(KINDS, head >>> TABLE_BITS);
    }

    static Table tableOf(int head) {
        return constant(TABLES, head & ((1 << TABLE_BITS) - 1));
    }

    private static <E> E constant(E[] constants, int code) {
        if (code >= constants.length) {
            throw new MalformedException("unknown kind of mutation");
        }
        return constants[code];
    }

    private static ByteWriter start(ByteWriter out, Kind kind, Table table, long key) {
        writeKey(out.u8(kind.ordinal() << TABLE_BITS | table.ordinal()), key);
        return out;
    }
}
