package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.PagedTable;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.RecordVisitor;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.graph.table.SlotWalk;
import io.idgraph.graph.table.Spool;
import io.idgraph.wire.ByteWriter;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tables one after another, each in ranges of keys. A write ahead of the cursor first hands over the old
 * record and notes its key as done, so the scan shows one moment without a copy of the tables.
 *
 * <p>A scan may wait a long time for its reader. What it holds meanwhile is at most one copy of each record, and is
 * kept in the pool, where it counts against the node's memory like any other data.
 */
final class SliceScan implements Scan, WriteWatcher {
    private static final int CHUNK_BYTES = 128 << 10;
    private static final int PIECE_BYTES = 8 << 10;
    private static final int INDEX_KEYS_PER_STEP = 1 << 12;
    private static final int PAGED_RECORDS_PER_STEP = 1 << 10;
    private static final int RECORDS_PER_STEP = 1 << 8;
    private static final int WORTH_ANNOUNCING = 1 << 7;
    private static final Table[] TABLES = Table.values();

    private final Store store;
    private final Memory memory;
    private final @Nullable SlotTable[] doneAhead = new SlotTable[TABLES.length];
    private final Spool ready;
    private final OwedGiants giants;
    private final ByteWriter piece = new ByteWriter();
    /** Copies the next few records of the table that the cursor is in, and says how many it has looked at. */
    private @Nullable IntSupplier step;

    private int tableNumber;
    private long cursor;
    private boolean cutShort;

    SliceScan(Store store, Memory memory) {
        this.store = store;
        ready = new Spool(memory);
        giants = new OwedGiants(store);
        this.memory = memory;
        store.watch(this);
    }

    @Override
    public byte @Nullable [] next() {
        if (cutShort) {
            throw new IllegalStateException("the scan or its slice was closed before the end");
        }
        int seen = 0;
        while (ready.isEmpty()
                && giants.isEmpty()
                && tableNumber < TABLES.length
                && (seen < RECORDS_PER_STEP || piece.size() == 0)) {
            seen += step();
        }
        if (!ready.isEmpty()) {
            return ready.take(CHUNK_BYTES);
        }
        if (!giants.isEmpty()) {
            giants.copySome(giants.firstKey(), this::putProfile);
        }
        byte[] chunk = piece.size() == 0 && giants.isEmpty() ? null : piece.toBytes();
        piece.clear(2 * CHUNK_BYTES);
        return chunk;
    }

    @Override
    public boolean prepareForChange(long key) {
        if (isAhead(Table.PROFILES, key) && giants.addIfGiant(key)) {
            noteDone(Table.PROFILES, key);
        }
        boolean isCopied = giants.copySome(key, this::putProfile);
        spoolPieceAbove(PIECE_BYTES);
        return isCopied;
    }

    @Override
    public void beforeWrite(Table table, long key) {
        if (isAhead(table, key)) {
            noteDone(table, key);
            store.copyTo(piece, table, key);
            spoolPieceAbove(PIECE_BYTES);
        }
        boolean mayBeOwed = table == Table.PROFILES && !giants.isEmpty();
        while (mayBeOwed) {
            mayBeOwed = !prepareForChange(key);
        }
    }

    @Override
    public void sliceClosed() {
        if (tableNumber < TABLES.length || !giants.isEmpty()) {
            close();
        }
    }

    @Override
    public void close() {
        cutShort = true;
        store.unwatch(this);
        ready.clear();
        giants.clear();
        IntStream.range(0, TABLES.length).forEach(this::forgetDone);
    }

    private int step() {
        Table table = TABLES[tableNumber];
        int seen = 0;
        if (store.size(table) == 0) {
            cursor = Keys.END;
        } else {
            step = step != null ? step : stepThrough(table);
            seen = step.getAsInt();
        }
        if (cursor == Keys.END) {
            forgetDone(tableNumber++);
            step = null;
            cursor = 0;
        }
        return seen;
    }

    private IntSupplier stepThrough(Table table) {
        if (table == Table.INDEX) {
            return stepThrough(table, new SlotWalk(store.index), INDEX_KEYS_PER_STEP, this::copyIndexEntries);
        }
        RecordVisitor copy = (key, record, offset, length) -> {
            Mutations.put(piece, table, key, record, offset, length);
            spoolPieceAbove(CHUNK_BYTES);
        };
        return switch (store.records(table)) {
            case RecordTable records ->
                stepThrough(table, records.walk(), RECORDS_PER_STEP, entries -> records.visit(entries, copy));
            case PagedTable paged -> stepThrough(paged.new Walk(), copy);
        };
    }

    private IntSupplier stepThrough(Table table, SlotWalk walk, int count, Consumer<Entries> copy) {
        Entries entries = new Entries();
        return () -> {
            long from = cursor;
            entries.clear();
            cursor = walk.collect(from, Keys.END, count, entries);
            int seen = entries.size();
            if (seen >= WORTH_ANNOUNCING) {
                Mutations.expect(piece, table, from, cursor, seen);
            }
            if (doneAhead[tableNumber] != null) {
                entries.removeKeys(key -> isDone(tableNumber, key));
            }
            if (table == Table.PROFILES && store.keepsBigProfilesLive) {
                entries.removeKeys(giants::addIfGiant);
            }
            copy.accept(entries);
            return seen;
        };
    }

    private IntSupplier stepThrough(PagedTable.Walk walk, RecordVisitor copy) {
        RecordVisitor unlessDone = (key, record, offset, length) -> {
            if (!isDone(tableNumber, key)) {
                copy.visit(key, record, offset, length);
            }
        };
        return () -> {
            cursor = walk.visit(cursor, PAGED_RECORDS_PER_STEP, unlessDone);
            return PAGED_RECORDS_PER_STEP;
        };
    }

    private void copyIndexEntries(Entries entries) {
        for (int i = 0; i < entries.size(); i++) {
            Mutations.addToIndex(piece, entries.key(i), entries.value(i));
        }
    }

    private void putProfile(long key, byte[] record, int offset, int length) {
        Mutations.put(piece, Table.PROFILES, key, record, offset, length);
    }

    private boolean isAhead(Table table, long key) {
        int number = table.ordinal();
        return (number > tableNumber || (number == tableNumber && key >= cursor)) && !isDone(number, key);
    }

    private void noteDone(Table table, long key) {
        SlotTable done = doneAhead[table.ordinal()];
        if (done == null) {
            done = new SlotTable(memory);
            doneAhead[table.ordinal()] = done;
        }
        done.add(key, 0);
    }

    private boolean isDone(int number, long key) {
        SlotTable done = doneAhead[number];
        return done != null && done.get(key) != SlotTable.ABSENT;
    }

    private void forgetDone(int number) {
        SlotTable done = doneAhead[number];
        if (done != null) {
            done.clear();
        }
    }

    private void spoolPieceAbove(int bytes) {
        if (piece.size() >= bytes) {
            ready.add(piece.array(), piece.size());
            piece.clear(2 * CHUNK_BYTES); // It would else stay as large as a giant.
        }
    }
}
