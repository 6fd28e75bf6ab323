package io.idgraph.experiments.rocksdb;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A slice whose index, profiles and IDs are in RocksDB, with the same keys and records. Reads are batched, and writes
 * are gathered and sorted. Held pairs and ops stay in the packed tables, which only helps RocksDB.
 */
final class RocksSlice extends Slice {
    private static final byte[] ABSENT = {};

    private final RocksDB db;
    private final WriteOptions withoutLog = new WriteOptions().setDisableWAL(true);
    private final Long2ObjectOpenHashMap<byte[]> seen = new Long2ObjectOpenHashMap<>();
    private final LongOpenHashSet written = new LongOpenHashSet();
    private LongArrayList candidates = new LongArrayList();

    RocksSlice(Keys keys, Memory memory, RocksDB db) {
        super(keys, memory);
        this.db = db;
    }

    @Override
    public int candidates(long key) {
        candidates = handlesOf(key);
        return candidates.size();
    }

    @Override
    public long candidate(int index) {
        return candidates.getLong(index);
    }

    @Override
    public void addToIndex(long key, long handle) {
        moveInIndex(key, -1, handle);
    }

    @Override
    public void moveInIndex(long key, long fromHandle, long toHandle) {
        LongArrayList handles = handlesOf(key);
        handles.rem(fromHandle);
        ByteWriter out = new ByteWriter(16).varint(toHandle);
        handles.forEach((long handle) -> out.varint(handle));
        put(row(Table.INDEX, key), out.toBytes());
    }

    @Override
    public boolean readProfileAt(long profileKey, ByteWriter into) {
        into.resize(0);
        return into.raw(get(row(Table.PROFILES, profileKey))).size() > 0;
    }

    @Override
    public void putProfile(long handle, byte[] record, int offset, int length) {
        put(profileRow(handle), Arrays.copyOfRange(record, offset, offset + length));
    }

    @Override
    public void patchProfile(long handle, int at, byte[] source, int offset, int length) {
        System.arraycopy(source, offset, get(profileRow(handle)), at, length);
        written.add(profileRow(handle));
    }

    @Override
    public void deleteProfile(long handle) {
        put(profileRow(handle), ABSENT);
    }

    @Override
    public void putId(long counter, long ownerKey, long ownerAge) {
        ByteWriter out = new ByteWriter(24);
        Mutations.writeKey(out, ownerKey);
        put(row(Table.IDS, keys().id(counter)), out.varint(ownerAge).toBytes());
    }

    @Override
    public void touch(long[] indexKeys, int count, long[] handles) {
        load(Arrays.stream(indexKeys, 0, count)
                .map(key -> row(Table.INDEX, key))
                .toArray());
        load(Arrays.stream(indexKeys, 0, count)
                .flatMap(key -> handlesOf(key).longStream())
                .map(this::profileRow)
                .toArray());
        for (int i = 0; i < count; i++) {
            handles[i] = handlesOf(indexKeys[i]).longStream().findFirst().orElse(NO_HANDLE);
        }
    }

    void flush() throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (long row : written.longStream().sorted().toArray()) {
                byte[] value = seen.get(row);
                if (value.length == 0) {
                    batch.delete(bytesOf(row));
                } else {
                    batch.put(bytesOf(row), value);
                }
            }
            db.write(withoutLog, batch);
        }
        written.clear();
        seen.clear();
    }

    private LongArrayList handlesOf(long key) {
        LongArrayList handles = new LongArrayList(1);
        for (ByteReader in = new ByteReader(get(row(Table.INDEX, key))); in.hasMore(); ) {
            handles.add(in.varint());
        }
        return handles;
    }

    private byte[] get(long row) {
        if (!seen.containsKey(row)) {
            load(row);
        }
        return seen.get(row);
    }

    private void load(long... rows) {
        long[] missing =
                Arrays.stream(rows).filter(row -> !seen.containsKey(row)).toArray();
        if (missing.length == 0) {
            return;
        }
        try {
            List<byte[]> names =
                    Arrays.stream(missing).mapToObj(RocksSlice::bytesOf).toList();
            List<byte[]> values =
                    names.size() == 1 ? Collections.singletonList(db.get(names.getFirst())) : db.multiGetAsList(names);
            for (int i = 0; i < missing.length; i++) {
                seen.put(missing[i], values.get(i) == null ? ABSENT : values.get(i));
            }
        } catch (RocksDBException e) {
            throw new IllegalStateException(e);
        }
    }

    private void put(long row, byte[] value) {
        seen.put(row, value);
        written.add(row);
    }

    private long profileRow(long handle) {
        return row(Table.PROFILES, keys().profile(handle));
    }

    private static long row(Table table, long key) {
        return (long) table.ordinal() << Keys.BITS | key;
    }

    private static byte[] bytesOf(long row) {
        return ByteBuffer.allocate(Long.BYTES).putLong(row).array();
    }
}
