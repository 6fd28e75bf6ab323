package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive records of a history. They gather in memory, then move to the scratch file together. */
final class Block {
    private static final int BYTES_WANTED = 4 * ScratchFile.SLOT_BYTES;

    private final ScratchFile scratch;
    private final Int2LongOpenHashMap lastPositions = new Int2LongOpenHashMap(2);
    private final Int2LongOpenHashMap weights = new Int2LongOpenHashMap(2);
    private @Nullable ByteWriter inMemory;
    private ScratchFile.@Nullable Extent onDisk;
    private long weight;
    private int bytes;

    /** See {@link ArchiveHold#hasAllOf}. */
    int archivedSinceReset = -1;

    /** Its history, and each read under way. */
    private int users = 1;

    Block(ScratchFile scratch, boolean isFirst) {
        // A history that has filled one block will fill the next.
        inMemory = isFirst ? new ByteWriter() : new ByteWriter(BYTES_WANTED);
        this.scratch = scratch;
    }

    boolean hasRoomFor(HistoryRecord record) {
        return inMemory != null && inMemory.size() + record.content().remaining() < BYTES_WANTED - 64;
    }

    void add(HistoryRecord record) {
        record.writeTo(Objects.requireNonNull(inMemory));
        lastPositions.put(record.tenant(), record.lastPosition());
        weights.addTo(record.tenant(), record.weight());
        weight += record.weight();
        bytes += record.content().remaining();
        archivedSinceReset = -1;
    }

    /** The newest position of each tenant with a record here, and 0 for the others. */
    Int2LongMap lastPositions() {
        return lastPositions;
    }

    boolean hasRecordPast(IntToLongFunction positionOfTenant) {
        return lastPositions.int2LongEntrySet().stream()
                .anyMatch(last -> last.getLongValue() > positionOfTenant.applyAsLong(last.getIntKey()));
    }

    /** Of its records' contents. */
    int bytes() {
        return bytes;
    }

    /** By tenant. */
    Int2LongMap weights() {
        return weights;
    }

    /** Only while it takes records. */
    int bytesInMemory() {
        return Objects.requireNonNull(inMemory).size();
    }

    long weight() {
        return weight;
    }

    /** The records that it has now, even if it is released meanwhile. It is complete at once if they are in memory. */
    CompletableFuture<ByteReader> read() {
        if (inMemory != null) {
            return CompletableFuture.completedFuture(inMemory.reader());
        }
        users++;
        return scratch.read(Objects.requireNonNull(onDisk))
                .whenComplete((_, _) -> release())
                .thenApply(ByteReader::new);
    }

    /** Each user calls it once. The last frees the slots. */
    void release() {
        if (--users == 0 && onDisk != null) {
            scratch.free(onDisk);
        }
    }

    /** For a block that takes no more records. It stays in memory until the disk has it, or if that fails. */
    void moveToDisk() {
        ByteWriter buffer = Objects.requireNonNull(inMemory);
        scratch.write(buffer.array(), buffer.size(), extent -> {
            onDisk = extent;
            inMemory = null;
            if (users == 0) {
                scratch.free(extent);
            }
        });
    }
}
