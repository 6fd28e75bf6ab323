package io.idgraph.graph.slice;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * A checksum of a range of keys that depends only on the records, and not on how a replica's tables have laid them out.
 * So it is a sum of hashes, one for each record.
 */
public final class RangeDigest {
    private static final Hasher64 HASH = Hashing.komihash5_0();

    /** The records of these tables are a few bytes each. Any other may be far larger. */
    private static final Set<Table> SMALL = EnumSet.of(Table.INDEX, Table.IDS, Table.LOOKUP);

    private static final int SMALL_PER_RECORD = 4;

    private final ByteWriter records = new ByteWriter();
    private long sum;
    private long bytes;

    /** Where a range from this key must end to have about so many records of each table. */
    public static long endOfRange(Slice slice, long from, int recordsEach) {
        return endOfRange(slice, from, table -> recordsOf(table, recordsEach));
    }

    /** A range has about one giant. All else in their slice is small, and there may be millions of it. */
    public static long endOfGiantsRange(Slice giants, long from, int recordsEach) {
        return endOfRange(giants, from, table -> table == Table.PROFILES ? 1 : recordsOf(table, recordsEach));
    }

    private static int recordsOf(Table table, int recordsEach) {
        return SMALL.contains(table) ? SMALL_PER_RECORD * recordsEach : recordsEach;
    }

    private static long endOfRange(Slice slice, long from, ToIntFunction<Table> records) {
        long end = Keys.END;
        var entries = new Entries();
        for (Table table : Table.values()) {
            int wanted = records.applyAsInt(table);
            long cursor = from;
            // Each step reads a whole segment, so a range that is half full is not topped up.
            for (entries.clear(); cursor < end && 2 * entries.size() < wanted; ) {
                cursor = slice.store.collect(table, cursor, end, wanted, entries);
            }
            end = cursor;
        }
        return end;
    }

    public void add(Slice slice, long from, long to) {
        records.resize(0);
        slice.copyRangeTo(records, from, to, Integer.MAX_VALUE);
        for (var mutation = new MutationCursor(records.reader()); mutation.next(); ) {
            add(records.array(), mutation.start(), mutation.end() - mutation.start());
        }
    }

    public void add(byte[] record) {
        add(record, 0, record.length);
    }

    public long value() {
        return sum;
    }

    /** How much it has read. */
    public long bytes() {
        return bytes;
    }

    private void add(byte[] array, int offset, int length) {
        sum += HASH.hashBytesToLong(array, offset, length);
        bytes += length;
    }
}
