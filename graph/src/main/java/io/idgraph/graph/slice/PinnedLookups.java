package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Shows a slice's lookup table as it was when this was made, by keeping each record that is overwritten. */
public final class PinnedLookups implements LookupRecords, WriteWatcher, AutoCloseable {
    private final Slice slice;
    private final long lastRemoval;
    private final Long2ObjectOpenHashMap<byte[]> overwritten = new Long2ObjectOpenHashMap<>();

    public PinnedLookups(Slice slice) {
        this.slice = slice;
        lastRemoval = slice.lastRemoval();
        slice.watch(this);
    }

    @Override
    public long lastRemoval() {
        return lastRemoval;
    }

    @Override
    public byte @Nullable [] lookupEntry(long key, byte[] name) {
        byte[] bucket = overwritten.get(key);
        return bucket == null ? slice.lookupEntry(key, name) : Bucket.get(new ByteReader(bucket), name);
    }

    @Override
    public void beforeWrite(Table table, long key) {
        if (table == Table.LOOKUP && !overwritten.containsKey(key)) {
            ByteReader bucket = slice.store.read(table, key);
            overwritten.put(key, bucket.raw(bucket.remaining()));
        }
    }

    @Override
    public void close() {
        slice.unwatch(this);
    }
}
