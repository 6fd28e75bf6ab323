package io.idgraph.cluster.history;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest records of all the tenants whose home is one shard: either their logs, or their changes. However busy its
 * neighbours are, a tenant keeps its own newest records up to an even share of half the limit.
 */
public final class History {
    private static final int PAGE_BLOCKS_MAX = 16;
    private static final int PAGE_BYTES_WANTED = 1 << 20;
    private static final int SIFTED_PER_DROPPED_BLOCK = 3;

    private final ScratchFile scratch;
    private final long weightKept;
    private final IntPredicate keepsAllOf;
    private final Consumer<IOException> onDamage;
    private final BlockRow newest;
    /** Older, and outside the limit: what would have been dropped but for a share or {@link #keepsAllOf}. */
    private BlockRow spared;
    /** The oldest of all: spared records that the sifting under way has kept. */
    private BlockRow sifted;

    private final Int2LongMap droppedThrough = new Int2LongAVLTreeMap();
    private final Int2LongMap lastPositions = new Int2LongOpenHashMap();
    private long weightSinceSifting;
    private int openSnapshots;

    /**
     * @param keepsAllOf the tenants that lose no more records. They must take no more either
     * @param onDamage must see that this history is replaced by one from a checkpoint and the log
     */
    public History(ScratchFile scratch, long weightKept, IntPredicate keepsAllOf, Consumer<IOException> onDamage) {
        this.keepsAllOf = keepsAllOf;
        this.onDamage = onDamage;
        this.scratch = scratch;
        this.weightKept = weightKept;
        newest = new BlockRow(scratch);
        spared = new BlockRow(scratch);
        sifted = new BlockRow(scratch);
    }

    public void append(HistoryRecord record) {
        if (newest.wouldGrowBy(record)) {
            dropOldBlocks();
        }
        newest.add(record);
        lastPositions.put(record.tenant(), record.lastPosition());
    }

    /** Stops serving what the tenant has up to this position. */
    public void dropThrough(int tenant, long position) {
        droppedThrough.put(tenant, Math.max(position, droppedThrough.get(tenant)));
    }

    /** Where the tenant's newest record ends, or 0. */
    public long lastPosition(int tenant) {
        return Math.max(lastPositions.get(tenant), droppedThrough.get(tenant));
    }

    /** Whether everything after this position is still here. */
    public boolean keeps(int tenant, long after) {
        return after >= droppedThrough.get(tenant);
    }

    /**
     * Writes the tenant's records that end in {@code (after, through]}, oldest first, until they weigh enough or
     * fill a page. The first weighs nothing, since most of it may come before {@code after}.
     */
    public void page(int tenant, long after, long through, long weightWanted, ByteWriter out) {
        long weightLeft = weightWanted;
        boolean first = true;
        int blocksLeft = PAGE_BLOCKS_MAX;
        for (Block block : allBlocks()) {
            if (block.lastPositions().get(tenant) <= after) {
                continue;
            }
            ByteReader in = read(block);
            if (in == null) {
                throw ServiceException.tryOtherNode();
            }
            while (in.hasMore()) {
                var record = HistoryRecord.read(in);
                if (record.tenant() != tenant || record.lastPosition() <= after) {
                    continue;
                }
                if (record.lastPosition() > through) {
                    return;
                }
                record.writeTo(out);
                weightLeft -= first ? 0 : record.weight();
                first = false;
                if (weightLeft <= 0 || out.size() >= PAGE_BYTES_WANTED) {
                    return;
                }
            }
            if (--blocksLeft == 0) {
                return;
            }
        }
    }

    /** Each chunk is what was dropped (in the first chunk only), then records. */
    public Snapshot snapshot() {
        openSnapshots++;
        var dropped = new ByteWriter()
                .list(
                        droppedThrough.int2LongEntrySet(),
                        (entry, out) -> out.varint(entry.getIntKey()).varint(entry.getLongValue()));
        boolean hasGaps = !droppedThrough.isEmpty();
        Iterator<Block> remaining = allBlocks().iterator();
        int lastBlockBytes = newest.bytesInLastBlock();
        return new Snapshot() {
            private ByteWriter header = dropped;
            private boolean isFirst = true;
            private boolean isDamaged;

            @Override
            public byte @Nullable [] next() {
                if (!remaining.hasNext() && !isDamaged) {
                    // A history without a block may still have a gap.
                    byte[] onlyChunk = isFirst && hasGaps ? header.toBytes() : null;
                    isFirst = false;
                    return onlyChunk;
                }
                isFirst = false;
                ByteReader records = isDamaged ? null : read(remaining.next());
                if (records == null) {
                    isDamaged = true;
                    return new byte[0]; // It never ends, so it is never saved.
                }
                int length = remaining.hasNext() ? records.remaining() : lastBlockBytes;
                byte[] chunk = header.raw(records.array(), 0, length).toBytes();
                header = new ByteWriter().varint(0);
                return chunk;
            }

            @Override
            public void close() {
                openSnapshots--;
            }
        };
    }

    public void restore(ByteReader chunk) {
        for (int tenants = chunk.count(); tenants > 0; tenants--) {
            droppedThrough.put(chunk.smallVarint(), chunk.varint());
        }
        while (chunk.hasMore()) {
            append(HistoryRecord.read(chunk));
        }
    }

    public void close() {
        List.of(sifted, spared, newest).forEach(BlockRow::clear);
    }

    private List<Block> allBlocks() {
        return Stream.of(sifted, spared, newest).flatMap(BlockRow::blocks).toList();
    }

    private @Nullable ByteReader read(Block block) {
        try {
            return block.read();
        } catch (IOException damage) {
            onDamage.accept(damage);
            return null;
        }
    }

    private void dropOldBlocks() {
        while (openSnapshots == 0 && newest.canSpareFirst(weightKept)) {
            Block oldest = newest.removeFirst();
            weightSinceSifting += oldest.weight();
            sift(oldest, newest::weightOf, spared);
            if (weightSinceSifting >= weightKept / 2) {
                siftSomeSpared();
            }
        }
    }

    /** What was spared goes too once its tenant has newer records. This gains on the sparing, so it comes to an end. */
    private void siftSomeSpared() {
        for (int i = 0; i < SIFTED_PER_DROPPED_BLOCK && !spared.isEmpty(); i++) {
            sift(spared.removeFirst(), tenant -> spared.weightOf(tenant) + newest.weightOf(tenant), sifted);
        }
        if (spared.isEmpty()) {
            spared = sifted;
            sifted = new BlockRow(scratch);
            weightSinceSifting = 0;
        }
    }

    /** Frees a block, after passing on those of its records that lie within their tenants' shares. */
    private void sift(Block block, IntToLongFunction newerWeightOf, BlockRow kept) {
        long share = weightKept / 2 / lastPositions.size();
        Int2LongMap lastInBlock = block.lastPositions();
        boolean mayKeepAny = lastInBlock
                .keySet()
                .intStream()
                .anyMatch(tenant -> keepsAllOf.test(tenant) || newerWeightOf.applyAsLong(tenant) < share);
        ByteReader records = mayKeepAny ? read(block) : null;
        if (records == null) {
            lastInBlock
                    .keySet()
                    .intStream()
                    .filter(keepsAllOf.negate())
                    .forEach(tenant -> dropThrough(tenant, lastInBlock.get(tenant)));
        }
        var weightsLeft = new Int2LongOpenHashMap(block.weights());
        while (records != null && records.hasMore()) {
            var record = HistoryRecord.read(records);
            int tenant = record.tenant();
            long weightFromHere = weightsLeft.addTo(tenant, -record.weight()) + newerWeightOf.applyAsLong(tenant);
            if (keepsAllOf.test(tenant)
                    || (weightFromHere <= share && record.lastPosition() > droppedThrough.get(tenant))) {
                kept.add(record);
            } else {
                dropThrough(tenant, record.lastPosition());
            }
        }
        block.free();
    }
}
