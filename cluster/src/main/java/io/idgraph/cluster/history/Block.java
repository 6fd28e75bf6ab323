package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive records of a history. They gather in memory, then move to the scratch file together. */
final class Block {
    private static final int BYTES_WANTED = 4 * ScratchFile.SLOT_BYTES;

    private final ScratchFile scratch;
    private final Int2LongOpenHashMap lastPositions = new Int2LongOpenHashMap(2);
    private @Nullable ByteWriter inMemory;
    private ScratchFile.@Nullable Extent onDisk;
    private long weight;

    /** Takes over the previous block's buffer if that can go to disk. */
    Block(ScratchFile scratch, @Nullable Block previous) {
        this.scratch = scratch;
        ByteWriter spare = previous == null ? null : previous.moveToDisk();
        inMemory = spare != null && spare.array().length <= 2 * BYTES_WANTED ? spare : new ByteWriter();
        inMemory.resize(0);
    }

    boolean hasRoomFor(HistoryRecord record) {
        return inMemory != null && inMemory.size() + record.content().remaining() < BYTES_WANTED - 32;
    }

    void add(HistoryRecord record) {
        record.writeTo(Objects.requireNonNull(inMemory));
        lastPositions.put(record.tenant(), record.lastPosition());
        weight += record.weight();
    }

    /** The newest position of each tenant with a record here, and 0 for the others. */
    Int2LongMap lastPositions() {
        return lastPositions;
    }

    long weight() {
        return weight;
    }

    /** The records, valid until the history next changes. */
    ByteReader read() {
        return inMemory != null ? inMemory.reader() : new ByteReader(scratch.read(Objects.requireNonNull(onDisk)));
    }

    void free() {
        if (onDisk != null) {
            scratch.free(onDisk);
        }
    }

    private @Nullable ByteWriter moveToDisk() {
        ByteWriter buffer = Objects.requireNonNull(inMemory);
        onDisk = scratch.write(buffer.array(), buffer.size());
        if (onDisk == null) {
            return null;
        }
        inMemory = null;
        return buffer;
    }
}
