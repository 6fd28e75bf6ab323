package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.graph.table.Spool;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tables one after another, each in ranges of keys. A write ahead of the cursor first hands over the old
 * record and notes its key as done, so the scan shows one moment without a copy of the tables.
 *
 * <p>A scan may wait a long time for its reader. What it holds meanwhile is at most one copy of each record, and is
 * kept in the pool, where it counts against the node's memory like any other data.
 */
final class SliceScan implements Scan, WriteWatcher {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int PIECE_BYTES = 8 << 10;
    private static final int INDEX_KEYS_PER_STEP = 1 << 12;
    private static final int RECORDS_PER_STEP = 1 << 9;
    private static final int WORTH_ANNOUNCING = 1 << 7;
    private static final Table[] TABLES = Table.values();

    private final Store store;
    private final SlotTable[] doneAhead = new SlotTable[TABLES.length];
    private final Spool ready;
    private final ByteWriter piece = new ByteWriter();
    private Entries entries = new Entries();
    private int tableNumber;
    private long cursor;
    private boolean cutShort;

    SliceScan(Store store, Memory memory) {
        this.store = store;
        ready = new Spool(memory);
        Arrays.setAll(doneAhead, _ -> new SlotTable(memory));
        store.watchers.add(this);
    }

    @Override
    public byte @Nullable [] next() {
        if (cutShort) {
            throw new IllegalStateException("the scan or its slice was closed before the end");
        }
        while (ready.isEmpty() && tableNumber < TABLES.length) {
            step();
        }
        if (piece.size() > 0) {
            finishPiece();
        }
        return ready.isEmpty() ? null : ready.take(CHUNK_BYTES);
    }

    @Override
    public void beforeWrite(Table table, long key) {
        int number = table.ordinal();
        boolean ahead = number > tableNumber || (number == tableNumber && key >= cursor);
        if (ahead && !isDone(number, key)) {
            doneAhead[number].add(key, 0);
            store.copyTo(piece, table, key);
            finishPieceIfFull();
        }
    }

    @Override
    public void sliceClosed() {
        if (tableNumber < TABLES.length) {
            close();
        }
    }

    @Override
    public void close() {
        cutShort = true;
        store.watchers.remove(this);
        ready.clear();
        Arrays.stream(doneAhead).forEach(SlotTable::clear);
    }

    private void step() {
        Table table = TABLES[tableNumber];
        long from = cursor;
        entries.clear();
        int count = table == Table.INDEX ? INDEX_KEYS_PER_STEP : RECORDS_PER_STEP;
        cursor = store.collect(table, from, Keys.END, count, entries);
        if (entries.size() >= WORTH_ANNOUNCING) {
            Mutations.expect(piece, table, from, cursor, entries.size());
        }
        if (doneAhead[tableNumber].size() > 0) {
            entries.removeKeys(key -> isDone(tableNumber, key));
        }
        store.copyTo(piece, table, entries, this::finishPieceIfFull);
        if (cursor == Keys.END) {
            doneAhead[tableNumber++].clear();
            entries = new Entries();
            cursor = 0;
        }
    }

    private boolean isDone(int number, long key) {
        return doneAhead[number].get(key) != SlotTable.ABSENT;
    }

    private void finishPieceIfFull() {
        if (piece.size() >= PIECE_BYTES) {
            finishPiece();
        }
    }

    private void finishPiece() {
        ready.add(piece.array(), piece.size());
        piece.clear(CHUNK_BYTES); // It would else stay as large as a giant.
    }
}
