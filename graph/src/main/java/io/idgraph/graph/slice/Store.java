package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A slice's tables, by key, with the watchers that must hear of each write first. */
final class Store {
    private static final int KEYS_PER_DROP = 1 << 14;

    final SlotTable index;
    final List<WriteWatcher> watchers = new ArrayList<>(0);

    private final RecordTable[] records = new RecordTable[Table.values().length - 1];
    private final LongArrayList handles = new LongArrayList(2);
    private ByteWriter record = new ByteWriter(0);

    Store(Memory memory) {
        index = new SlotTable(memory);
        Arrays.setAll(records, unused -> new RecordTable(memory));
    }

    RecordTable records(Table table) {
        return records[table.ordinal() - 1];
    }

    long size(Table table) {
        return table == Table.INDEX ? index.size() : records(table).size();
    }

    long bytes() {
        return index.bytes()
                + Arrays.stream(records).mapToLong(RecordTable::bytes).sum();
    }

    /** The record, or nothing if it is absent. Valid until the next read. */
    ByteReader read(Table table, long key) {
        record.resize(0);
        records(table).read(key, record);
        return new ByteReader(record.array(), 0, record.size());
    }

    /** Writes the mutations that would restore what the table has under this key. */
    void copyTo(ByteWriter out, Table table, long key) {
        if (table == Table.INDEX) {
            index.getAll(key, handles);
            for (int i = 0; i < handles.size(); i++) {
                Mutations.addToIndex(out, key, handles.getLong(i));
            }
            return;
        }
        record.resize(0);
        if (records(table).read(key, record)) {
            Mutations.put(out, table, key, record);
        }
        if (record.size() > Memory.PAGE_BYTES) {
            record = new ByteWriter(0); // Otherwise every slice would keep room for its largest profile.
        }
    }

    long collect(Table table, long from, long to, int count, Entries out) {
        return table == Table.INDEX
                ? index.collect(from, to, count, out)
                : records(table).collect(from, to, count, out);
    }

    void addToIndex(long key, long handle) {
        beforeWrite(Table.INDEX, key);
        index.add(key, handle);
    }

    void removeFromIndex(long key, long handle) {
        beforeWrite(Table.INDEX, key);
        index.remove(key, handle);
    }

    void put(Table table, long key, byte[] source, int offset, int length) {
        beforeWrite(table, key);
        records(table).put(key, source, offset, length);
    }

    void delete(Table table, long key) {
        beforeWrite(table, key);
        records(table).delete(key);
    }

    void setEntry(Table table, long key, byte[] name, byte @Nullable [] value) {
        ByteWriter bucket = Bucket.with(read(table, key), name, value);
        if (bucket.size() == 0) {
            delete(table, key);
        } else {
            put(table, key, bucket.array(), 0, bucket.size());
        }
    }

    void dropRange(long from, long to) {
        Entries entries = new Entries();
        for (Table table : Table.values()) {
            for (long cursor = from; cursor < to; entries.clear()) {
                cursor = collect(table, cursor, to, KEYS_PER_DROP, entries);
                for (int i = 0; i < entries.size(); i++) {
                    if (table == Table.INDEX) {
                        removeFromIndex(entries.key(i), entries.value(i));
                    } else {
                        delete(table, entries.key(i));
                    }
                }
            }
        }
    }

    void beforeWrite(Table table, long key) {
        for (int i = watchers.size() - 1; i >= 0; i--) { // Backwards, so that a watcher may remove itself.
            watchers.get(i).beforeWrite(table, key);
        }
    }

    void beforeMarksChange(long profileKey) {
        for (int i = watchers.size() - 1; i >= 0; i--) {
            watchers.get(i).beforeMarksChange(profileKey);
        }
    }

    void clear() {
        List.copyOf(watchers).forEach(WriteWatcher::sliceClosed);
        watchers.clear();
        index.clear();
        for (RecordTable table : records) {
            table.clear();
        }
    }
}
