package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.graph.table.SlotWalk;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.Consumer;

/**
 * Shows each record of one table once, as it was when the survey began, while writes go on. A write ahead of the cursor
 * shows the old record first, so only its key has to be kept. Changes of marks are ignored.
 */
public final class RecordSurvey implements WriteWatcher, AutoCloseable {
    /** It must not keep what it is shown, nor use the slice. */
    public interface Visitor {
        void bytes(byte[] record, int offset, int length);

        default void live(LargeRecord record) {
            throw new IllegalStateException("only profiles are kept as objects");
        }
    }

    private final Store store;
    private final Table table;
    private final RecordTable records;
    private final Visitor visitor;
    private final SlotWalk walk;
    private final SlotTable shownAhead;
    private final Entries entries = new Entries();
    private final ByteWriter copy = new ByteWriter(0);

    /** Giants and live records that the cursor has passed. Each gets a step of its own. */
    private final LongLinkedOpenHashSet owed = new LongLinkedOpenHashSet(0);

    private long cursor;
    private boolean isCutShort;

    RecordSurvey(Store store, Memory memory, Table table, Visitor visitor) {
        this.store = store;
        this.table = table;
        this.visitor = visitor;
        records = (RecordTable) store.records(table);
        walk = records.walk();
        shownAhead = new SlotTable(memory);
        // An empty table may be the shared one, which its first write replaces.
        if (records.size() == 0) {
            cursor = Keys.END;
        } else {
            store.watch(this);
        }
    }

    /** Shows the value of each entry, for a table of buckets. */
    public static Visitor ofValues(Consumer<byte[]> action) {
        return (record, offset, length) ->
                Bucket.forEach(new ByteReader(record, offset, length), (_, value) -> action.accept(value));
    }

    public boolean isDone() {
        return cursor == Keys.END && owed.isEmpty();
    }

    /** Whether it was closed, or the slice was, before the end. */
    public boolean isCutShort() {
        return isCutShort;
    }

    /** Shows about this many more records, and returns how many keys that took. It must be neither done nor cut short. */
    public int step(int aboutCount) {
        entries.clear();
        if (owed.isEmpty()) {
            cursor = walk.collect(cursor, Keys.END, aboutCount, entries);
        } else {
            show(owed.removeFirstLong());
        }
        int listed = entries.size();
        if (shownAhead.size() > 0 || table == Table.PROFILES) {
            entries.removeKeys(key -> isShown(key) || (records.cacheEntry(key) != null && owed.add(key)));
        }
        records.visit(entries, (_, record, offset, length) -> visitor.bytes(record, offset, length));
        if (isDone()) {
            close();
        }
        return listed;
    }

    @Override
    public void beforeWrite(Table written, long key) {
        if (written != table) {
            return;
        }
        if (key >= cursor && !isShown(key)) {
            shownAhead.add(key, 0);
            show(key);
        } else if (!owed.isEmpty() && owed.remove(key)) {
            show(key);
        }
    }

    @Override
    public void beforeMarksChange(long profileKey) {}

    @Override
    public void sliceClosed() {
        close();
    }

    @Override
    public void close() {
        isCutShort = !isDone();
        store.unwatch(this);
        shownAhead.clear();
    }

    private boolean isShown(long key) {
        return shownAhead.get(key) != SlotTable.ABSENT;
    }

    private void show(long key) {
        LargeRecord live = records.live(key);
        copy.resize(0);
        if (live != null) {
            visitor.live(live);
        } else if (records.read(key, copy)) {
            visitor.bytes(copy.array(), 0, copy.size());
        }
    }
}
