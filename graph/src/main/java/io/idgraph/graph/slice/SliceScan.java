package io.idgraph.graph.slice;

import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Walks the tables one after another, each in ranges of keys. A write ahead of the cursor first hands over the old
 * record and notes its key as done, so the scan shows one moment without a copy of the tables.
 */
final class SliceScan implements Scan, WriteWatcher {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int INDEX_KEYS_PER_STEP = 1 << 14;
    private static final int RECORDS_PER_STEP = 1 << 12;
    private static final int WORTH_ANNOUNCING = 1 << 10;
    private static final Table[] TABLES = Table.values();

    private final Store store;
    private final LongOpenHashSet[] doneAhead = new LongOpenHashSet[TABLES.length];
    private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    private final ByteWriter chunk = new ByteWriter();
    private final Entries entries = new Entries();
    private int tableNumber;
    private long cursor;
    private boolean cutShort;

    SliceScan(Store store) {
        this.store = store;
        Arrays.setAll(doneAhead, unused -> new LongOpenHashSet(0));
        store.watchers.add(this);
    }

    @Override
    public byte @Nullable [] next() {
        if (cutShort) {
            throw new IllegalStateException("the scan or its slice was closed before the end");
        }
        while (chunks.isEmpty() && tableNumber < TABLES.length) {
            step();
        }
        if (chunks.isEmpty() && chunk.size() > 0) {
            finishChunk();
        }
        return chunks.poll();
    }

    @Override
    public void beforeWrite(Table table, long key) {
        int number = table.ordinal();
        if ((number > tableNumber || (number == tableNumber && key >= cursor)) && doneAhead[number].add(key)) {
            store.copyTo(chunk, table, key);
            finishChunkIfFull();
        }
    }

    @Override
    public void sliceClosed() {
        cutShort = tableNumber < TABLES.length;
    }

    @Override
    public void close() {
        cutShort = true;
        store.watchers.remove(this);
    }

    private void step() {
        Table table = TABLES[tableNumber];
        LongOpenHashSet done = doneAhead[tableNumber];
        entries.clear();
        int count = table == Table.INDEX ? INDEX_KEYS_PER_STEP : RECORDS_PER_STEP;
        long from = cursor;
        cursor = store.collect(table, from, Keys.END, count, entries);
        if (entries.size() >= WORTH_ANNOUNCING) {
            Mutations.expect(chunk, table, from, cursor, entries.size());
        }
        if (!done.isEmpty()) {
            entries.removeKeys(done);
        }
        store.copyTo(chunk, table, entries, this::finishChunkIfFull);
        if (cursor == Keys.END) {
            doneAhead[tableNumber++] = new LongOpenHashSet(0);
            cursor = 0;
        }
    }

    private void finishChunkIfFull() {
        if (chunk.size() >= CHUNK_BYTES) {
            finishChunk();
        }
    }

    private void finishChunk() {
        chunks.add(chunk.toBytes());
        chunk.resize(0);
    }
}
