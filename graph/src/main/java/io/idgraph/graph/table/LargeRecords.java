package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a {@link RecordTable} that have no cell. Each is either live, as an object in the {@link ObjectCache}, or among
 * the {@link LongRecords}. Going from one to the other changes no slot, so it disturbs no other thread's read.
 */
final class LargeRecords {
    private final Memory memory;
    private final LongRecords packed;

    /** The live records, and all giants. */
    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>(0);

    private long countedBytes;
    private long reservedBytes;

    private final class Entry extends ObjectCache.Entry {
        final long key;

        @Nullable
        LargeRecord record;

        // As last counted, since a live record can change.
        long counted;
        long reserved;

        Entry(long key) {
            this.key = key;
        }

        @Override
        protected void evict() {
            ByteWriter bytes = new ByteWriter(0).add(Objects.requireNonNull(record)::writeTo);
            packed.put(key, bytes.array(), 0, bytes.size());
            record = null;
            if (reserved == 0) {
                forget(key);
            }
        }

        void count(long nowCounted, long nowReserved) {
            countedBytes += nowCounted - counted;
            reservedBytes += nowReserved - reserved;
            memory.countObjects(nowCounted - counted, nowReserved - reserved);
            counted = nowCounted;
            reserved = nowReserved;
        }
    }

    LargeRecords(Memory memory) {
        this.memory = memory;
        packed = new LongRecords(memory);
    }

    long bytes() {
        return packed.bytes() + countedBytes;
    }

    long reservedBytes() {
        return reservedBytes;
    }

    @Nullable
    LargeRecord live(long key) {
        Entry entry = entries.get(key);
        return entry == null ? null : entry.record;
    }

    ObjectCache.@Nullable Entry cacheEntry(long key) {
        return entries.get(key);
    }

    boolean isGiant(long key) {
        Entry entry = entries.get(key);
        return entry != null && entry.reserved > 0;
    }

    boolean hasPackedGiants() {
        return entries.values().stream().anyMatch(entry -> entry.record == null);
    }

    Stream<LargeRecord> allLive() {
        return entries.values().stream().map(entry -> entry.record).filter(Objects::nonNull);
    }

    void read(long key, ByteWriter out) {
        LargeRecord live = live(key);
        if (live != null) {
            live.writeTo(out);
        } else {
            packed.read(key, out);
        }
    }

    void put(long key, byte[] source, int offset, int length) {
        forget(key);
        packed.put(key, source, offset, length);
    }

    void put(long key, LargeRecord record) {
        Entry entry = entries.get(key);
        if (entry == null) {
            entry = new Entry(key);
            entries.put(key, entry);
        }
        if (entry.record == null) {
            packed.delete(key);
        }
        entry.record = record;
        long reserved = record.reservedBytes();
        entry.count(reserved > 0 ? reserved : record.packedBytes(), reserved);
        memory.objects().keep(entry, record.bytes(), reserved > 0);
    }

    void patch(long key, int at, byte[] source, int offset, int length) {
        packed.patch(key, at, source, offset, length);
    }

    void delete(long key) {
        forget(key);
        packed.delete(key);
    }

    void clear() {
        for (long key : entries.keySet().toLongArray()) {
            forget(key);
        }
        packed.clear();
    }

    private void forget(long key) {
        Entry entry = entries.remove(key);
        if (entry != null) {
            entry.count(0, 0);
            memory.objects().remove(entry);
        }
    }
}
