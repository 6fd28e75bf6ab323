package io.idgraph.cluster.history;

import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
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
    private final TenantTotals totals;

    /**
     * Two longs for each record that the totals lack: its tenant and weight, and its last position. Between two appends the
     * rules push the totals out of the cache, so they are brought up to date only when asked.
     */
    private LongArrayList unindexed = new LongArrayList(0);

    private @Nullable ByteWriter inMemory;
    private ScratchFile.@Nullable Extent onDisk;
    private long weight;
    private int bytes;
    private boolean isFull;

    /** See {@link ArchiveHold#hasAllOf}. */
    int archivedSinceReset = -1;

    /** Whether a cold file has its records. */
    boolean isFiled;

    /** Its history, and each read or snapshot under way. */
    private int users = 1;

    /** A block is likely to be like the one before it, which must take no more records. */
    Block(ScratchFile scratch, @Nullable Block previous) {
        this.scratch = scratch;
        inMemory = previous == null ? new ByteWriter() : scratch.borrowBuffer();
        totals = new TenantTotals(previous == null ? 2 : previous.totals().size());
        if (previous != null) {
            unindexed = previous.unindexed;
            previous.unindexed = new LongArrayList(0);
        }
    }

    boolean hasRoomFor(int contentBytes) {
        return Objects.requireNonNull(inMemory).size() + contentBytes < BYTES_WANTED - 64;
    }

    /** The caller writes the content to the result. */
    ByteWriter add(int tenant, long lastPosition, int recordWeight, ChainLink link, int contentBytes) {
        ByteWriter out = enter(tenant, lastPosition, recordWeight, contentBytes);
        return HistoryRecord.writeHead(out, tenant, lastPosition, recordWeight, link, contentBytes);
    }

    void copy(RecordCursor record) {
        record.copyTo(enter(record.tenant(), record.lastPosition(), record.weight(), record.contentBytes()));
    }

    private ByteWriter enter(int tenant, long lastPosition, int recordWeight, int contentBytes) {
        unindexed.add((long) tenant << Integer.SIZE | recordWeight);
        unindexed.add(lastPosition);
        weight += recordWeight;
        bytes += contentBytes;
        archivedSinceReset = -1;
        return bufferFor(contentBytes);
    }

    /** A row's first block stays small while it is quiet. Grown to full size, its buffer would displace a spare one. */
    private ByteWriter bufferFor(int contentBytes) {
        ByteWriter own = Objects.requireNonNull(inMemory);
        if (own.array().length >= BYTES_WANTED || own.size() + contentBytes < ScratchFile.SLOT_BYTES) {
            return own;
        }
        inMemory = scratch.borrowBuffer().raw(own.array(), 0, own.size());
        return inMemory;
    }

    TenantTotals totals() {
        index();
        return totals;
    }

    private void index() {
        for (int i = 0; i < unindexed.size(); i += 2) {
            long tenantAndWeight = unindexed.getLong(i);
            totals.add(
                    (int) (tenantAndWeight >> Integer.SIZE),
                    unindexed.getLong(i + 1),
                    tenantAndWeight & Integer.MAX_VALUE);
        }
        unindexed.clear();
    }

    boolean hasRecordPast(IntToLongFunction positionOfTenant) {
        return totals().anyPlace(
                        place -> totals.lastPositionAt(place) > positionOfTenant.applyAsLong(totals.tenantAt(place)));
    }

    /** Of its records' contents. */
    int bytes() {
        return bytes;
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

    /** Each user calls it once. The last frees the slots, or the buffer of a block that never filled. */
    void release() {
        if (--users > 0) {
            return;
        }
        if (onDisk != null) {
            scratch.free(onDisk);
        } else if (!isFull) {
            scratch.giveBack(Objects.requireNonNull(inMemory));
            inMemory = null;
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
