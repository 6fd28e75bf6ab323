package io.idgraph.cluster.history;

import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive records of a history. They gather in memory, then move to the scratch file together. */
final class Block {
    private static final int BYTES_WANTED = ScratchFile.BUFFER_BYTES;

    private final ScratchFile scratch;
    private final Int2LongOpenHashMap lastPositions;
    private final Int2LongOpenHashMap weights;
    /**
     * Three numbers for each record that the maps lack: its tenant, last position and weight. Between two appends the
     * rules push the maps out of the cache, so they are brought up to date only when asked.
     */
    private final LongArrayList unindexed;

    private @Nullable ByteWriter inMemory;
    private ScratchFile.@Nullable Extent onDisk;
    private long weight;
    private int bytes;
    private int records;
    private boolean isFull;

    /** See {@link ArchiveHold#hasAllOf}. */
    int archivedSinceReset = -1;

    /** Its history, and each read or snapshot under way. */
    private int users = 1;

    /** A block is likely to be like the one before it. */
    Block(ScratchFile scratch, @Nullable Block previous) {
        this.scratch = scratch;
        inMemory = previous == null ? new ByteWriter() : scratch.borrowBuffer();
        int tenants = previous == null ? 2 : previous.weights().size();
        lastPositions = new Int2LongOpenHashMap(tenants);
        weights = new Int2LongOpenHashMap(tenants);
        unindexed = new LongArrayList(previous == null ? 0 : 4 * previous.records);
    }

    boolean hasRoomFor(int contentBytes) {
        return Objects.requireNonNull(inMemory).size() + contentBytes < BYTES_WANTED - 64;
    }

    /** The caller writes the content to the result. */
    ByteWriter add(int tenant, long lastPosition, int recordWeight, ChainLink link, int contentBytes) {
        unindexed.add(tenant);
        unindexed.add(lastPosition);
        unindexed.add(recordWeight);
        records++;
        weight += recordWeight;
        bytes += contentBytes;
        archivedSinceReset = -1;
        return HistoryRecord.writeHead(
                Objects.requireNonNull(inMemory), tenant, lastPosition, recordWeight, link, contentBytes);
    }

    /** The newest position of each tenant with a record here, and 0 for the others. */
    Int2LongMap lastPositions() {
        index();
        return lastPositions;
    }

    private void index() {
        for (int i = 0; i < unindexed.size(); i += 3) {
            int tenant = (int) unindexed.getLong(i);
            lastPositions.put(tenant, unindexed.getLong(i + 1));
            weights.addTo(tenant, unindexed.getLong(i + 2));
        }
        unindexed.clear();
    }

    boolean hasRecordPast(IntToLongFunction positionOfTenant) {
        return lastPositions().int2LongEntrySet().stream()
                .anyMatch(last -> last.getLongValue() > positionOfTenant.applyAsLong(last.getIntKey()));
    }

    /** Of its records' contents. */
    int bytes() {
        return bytes;
    }

    /** By tenant. */
    Int2LongMap weights() {
        index();
        return weights;
    }

    boolean takesRecords() {
        return !isFull;
    }

    long weight() {
        return weight;
    }

    /**
     * Shows its records, even if it is released meanwhile, and at once if they are in memory. The visitor must copy
     * what it keeps.
     */
    CompletableFuture<Void> visit(Consumer<ByteReader> visitor, Consumer<Throwable> onDamage) {
        if (inMemory != null) {
            visitor.accept(inMemory.reader());
            return CompletableFuture.completedFuture(null);
        }
        retain();
        return scratch.read(Objects.requireNonNull(onDisk)).handle((buffer, damage) -> {
            release();
            if (damage != null) {
                onDamage.accept(Objects.requireNonNullElse(damage.getCause(), damage));
                throw ServiceException.tryOtherNode();
            }
            visitor.accept(buffer.reader());
            scratch.giveBack(buffer);
            return null;
        });
    }

    void retain() {
        users++;
    }

    /** Each user calls it once. The last frees the slots. */
    void release() {
        if (--users == 0 && onDisk != null) {
            scratch.free(onDisk);
        }
    }

    /** For a block that takes no more records. It stays in memory until the disk has it, or if that fails. */
    void moveToDisk() {
        index();
        unindexed.trim();
        isFull = true;
        ByteWriter buffer = Objects.requireNonNull(inMemory);
        scratch.write(buffer.array(), buffer.size(), extent -> {
            onDisk = extent;
            inMemory = null;
            scratch.giveBack(buffer);
            if (users == 0) {
                scratch.free(extent);
            }
        });
    }
}
