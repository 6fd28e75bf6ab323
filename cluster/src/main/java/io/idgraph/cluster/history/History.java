package io.idgraph.cluster.history;

import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The newest records of all the tenants whose home is one shard: either their logs, or their changes. However busy its
 * neighbours are, a tenant keeps its own newest records up to an even share of half the limit. Nothing here
 * waits for the disk: what needs a block goes on once that has been read.
 */
public final class History {
    private static final int SMALL_ROW_BYTES = 4 << 20;
    private static final int SIFTED_PER_DROPPED_BLOCK = 3;
    private static final int BLOCKS_PER_FILE = 64;

    private final ScratchFile scratch;
    private final long weightKept;
    private final Cut.Cutter cutter;
    private final IntPredicate keepsAllOf;
    private final ArchiveHold hold;
    private final Consumer<Throwable> onDamage;
    private final BlockRow newest;
    /** Older, and outside the limit: what would have been dropped but for a share or {@link #keepsAllOf}. */
    private BlockRow spared;
    /** The oldest of all: spared records that the sifting under way has kept. */
    private BlockRow sifted;

    private final Int2LongMap droppedThrough = new Int2LongOpenHashMap();
    private final Int2LongMap barredThrough = new Int2LongOpenHashMap();
    private boolean holdsUntilFiled;
    private boolean isFiling;

    /** Whether spared records may have left their block before that was filed. */
    private boolean hasSparedUnfiled;

    private int unfiledDrops;
    private long weightSinceSifting;
    private int sparedBlocksToSift;
    private boolean awaitsBlockToSift;
    private boolean isCompacting;
    private boolean isClosed;

    /**
     * @param keepsAllOf the tenants that lose no more records. They must take no more either
     * @param onDamage must see that this history is replaced by one from a checkpoint and the log
     */
    public History(
            ScratchFile scratch,
            long weightKept,
            Cut.Cutter cutter,
            IntPredicate keepsAllOf,
            ArchiveHold hold,
            Consumer<Throwable> onDamage) {
        this.cutter = cutter;
        this.hold = hold;
        this.keepsAllOf = keepsAllOf;
        this.onDamage = onDamage;
        this.scratch = scratch;
        this.weightKept = weightKept;
        newest = new BlockRow(scratch);
        spared = new BlockRow(scratch);
        sifted = new BlockRow(scratch);
    }

    public void append(HistoryRecord record) {
        record.addTo(this::append);
    }

    /** The caller writes exactly this much content to the result, at once. */
    public ByteWriter append(int tenant, long lastPosition, int weight, ChainLink link, int contentBytes) {
        if (newest.wouldGrowBy(contentBytes)) {
            dropOldBlocks();
        }
        return newest.add(tenant, lastPosition, weight, link, contentBytes);
    }

    /** Stops serving what the tenant has up to this position. */
    public void dropThrough(int tenant, long position) {
        droppedThrough.put(tenant, Math.max(position, droppedThrough.get(tenant)));
    }

    /** What the tenant had up to this position must leave the cold files too, unlike what was dropped for its age. */
    public void bar(int tenant, long position) {
        barredThrough.put(tenant, Math.max(position, barredThrough.get(tenant)));
    }

    public long barredThrough(int tenant) {
        return barredThrough.get(tenant);
    }

    public void writeBars(ByteWriter out) {
        write(barredThrough, out);
    }

    public void restoreBars(ByteReader in) {
        read(in, barredThrough);
    }

    /** From now on a block stays until it is {@linkplain #fileOldest filed}, up to twice the limit. */
    public void holdUntilFiled() {
        holdsUntilFiled = true;
    }

    /** Rises whenever records may have gone before they were filed, as when a replica catches up faster than it files. */
    public int unfiledDrops() {
        return unfiledDrops;
    }

    /** Blocks are filed long before they are dropped, so that no checkpoint has to wait for a cold file. */
    public boolean isDueForFiling() {
        return holdsUntilFiled
                && newest.weight() > weightKept / 2
                && unfiled().mapToLong(Block::weight).sum() > weightKept / 2;
    }

    /**
     * Shows some of the oldest records that are not filed, and perhaps others before them. They count as filed once they
     * are saved. The visitor must copy what it keeps. One call at a time.
     */
    public CompletableFuture<Void> fileOldest(Consumer<HistoryRecord> visitor, Supplier<CompletableFuture<?>> save) {
        List<Block> blocks = new ArrayList<>();
        if (hasSparedUnfiled) {
            Stream.of(sifted, spared).flatMap(BlockRow::blocks).forEach(blocks::add);
        }
        unfiled().limit(BLOCKS_PER_FILE).forEach(blocks::add);
        isFiling = true;
        return visitEach(blocks, _ -> true, records -> {
                    while (records.hasMore()) {
                        visitor.accept(HistoryRecord.read(records));
                    }
                })
                .thenCompose(_ -> save.get())
                .thenRun(() -> {
                    hasSparedUnfiled = false;
                    blocks.forEach(block -> block.isFiled = true);
                })
                .whenComplete((_, _) -> {
                    isFiling = false;
                    dropOldBlocks();
                });
    }

    private Stream<Block> unfiled() {
        return newest.blocks().filter(block -> !block.isFiled && !block.takesRecords());
    }

    /** Where the tenant's newest record ends, or 0. */
    public long lastPosition(int tenant) {
        return Math.max(newest.lastPositionOf(tenant), droppedThrough.get(tenant));
    }

    /** Whether everything after this position is still here. */
    public boolean keeps(int tenant, long after) {
        return after >= droppedThrough.get(tenant);
    }

    /**
     * Writes the tenant's records that end in {@code (after, through]}, oldest first, until they weigh enough or
     * fill a page. The first weighs nothing, since most of it may come before {@code after}.
     *
     * @param steps runs the work on each block, at once
     */
    public CompletableFuture<Void> page(
            int tenant, long after, long through, long weightWanted, ByteWriter out, Executor steps) {
        return fill(tenant, new PageWriter(tenant, after, through, weightWanted, out), steps);
    }

    /** The history may change while a block is read, so each next one is looked for anew, and may have expired. */
    private CompletableFuture<Void> fill(int tenant, PageWriter page, Executor steps) {
        Block next = allBlocks()
                .filter(block -> block.totals().lastPositionOf(tenant) > page.reached())
                .findFirst()
                .orElse(null);
        if (next == null) {
            return CompletableFuture.completedFuture(null);
        }
        return visit(next, records -> steps.execute(() -> page.addFrom(records)))
                .thenCompose(_ -> page.isFull() || !keeps(tenant, page.reached())
                        ? CompletableFuture.completedFuture(null)
                        : fill(tenant, page, steps));
    }

    /** By tenant, the last position that is no longer served. */
    public Int2LongMap droppedThrough() {
        return droppedThrough;
    }

    /**
     * Shows the blocks that are not archived and have a record past its tenant's position, oldest first, for as long as
     * more are wanted. The visitor must copy what it keeps.
     */
    public CompletableFuture<Void> visitUnarchived(
            IntToLongFunction positionOfTenant, BooleanSupplier wantsMore, Consumer<ByteReader> visitor) {
        return visitEach(
                allBlocks().filter(block -> !hold.hasAllOf(block)).toList(),
                block -> wantsMore.getAsBoolean() && block.hasRecordPast(positionOfTenant),
                visitor);
    }

    /** Shows those that are wanted when their turn comes, even if they have been dropped by then. */
    CompletableFuture<Void> visitEach(List<Block> blocks, Predicate<Block> isWanted, Consumer<ByteReader> visitor) {
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (Block block : blocks) {
            block.retain();
            done = done.thenCompose(
                            _ -> isWanted.test(block) ? visit(block, visitor) : CompletableFuture.completedFuture(null))
                    .whenComplete((_, _) -> block.release());
        }
        return done;
    }

    /**
     * Takes all that is no longer served out of the blocks, one block at a time. The slots that this frees keep their
     * bytes until the scratch file is {@linkplain ScratchFile#wipe wiped}. One call at a time.
     */
    public CompletableFuture<Void> compact(Cut.Trimmer trimmer) {
        isCompacting = true;
        CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
        for (BlockRow row : List.of(sifted, spared, newest)) {
            for (Block block : row.blocks().toList()) {
                done = done.thenCompose(_ -> compact(row, block, trimmer));
            }
        }
        return done.thenRun(() -> isCompacting = false);
    }

    private CompletableFuture<Void> compact(BlockRow row, Block block, Cut.Trimmer trimmer) {
        if (isClosed) {
            return CompletableFuture.completedFuture(null);
        }
        return visit(block, records -> {
            List<HistoryRecord> kept = new ArrayList<>();
            while (records.hasMore()) {
                var record = HistoryRecord.read(records);
                long dropped = droppedThrough.get(record.tenant());
                if (record.lastPosition() > dropped) {
                    kept.add(trimmer.after(record, dropped));
                }
            }
            if (!isClosed && kept.stream().mapToLong(HistoryRecord::weight).sum() < block.weight()) {
                row.replace(block, kept);
            }
        });
    }

    /** The history goes on changing meanwhile. */
    public Snapshot snapshot() {
        var dropped = new ByteWriter();
        write(droppedThrough, dropped);
        return new HistorySnapshot(dropped.toBytes(), allBlocks().toList(), this::visit);
    }

    private static void write(Int2LongMap positions, ByteWriter to) {
        to.list(
                positions.int2LongEntrySet(),
                (entry, out) -> out.varint(entry.getIntKey()).varint(entry.getLongValue()));
    }

    private static void read(ByteReader in, Int2LongMap positions) {
        for (int tenants = in.count(); tenants > 0; tenants--) {
            positions.put(in.smallVarint(), in.varint());
        }
    }

    public void restore(ByteReader chunk) {
        read(chunk, droppedThrough);
        while (chunk.hasMore()) {
            append(HistoryRecord.read(chunk));
        }
    }

    public void close() {
        isClosed = true;
        List.of(sifted, spared, newest).forEach(BlockRow::clear);
    }

    Stream<Block> allBlocks() {
        return Stream.of(sifted, spared, newest).flatMap(BlockRow::blocks);
    }

    private CompletableFuture<Void> visit(Block block, Consumer<ByteReader> visitor) {
        return block.visit(visitor, damage -> {
            if (!isClosed) {
                onDamage.accept(damage);
            }
        });
    }

    private void dropOldBlocks() {
        while (!awaitsBlockToSift && maySift() && (sparedBlocksToSift > 0 || mayDropFirst())) {
            BlockRow row = sparedBlocksToSift > 0 ? spared : newest;
            if (mayKeepAnyOfFirst(row)) {
                siftOnceRead(row);
            } else {
                siftFirst(row, new ByteWriter(0).reader());
            }
        }
    }

    /** After damage nothing more is dropped, since the block may have records that must stay. */
    private void siftOnceRead(BlockRow row) {
        Block block = row.first();
        awaitsBlockToSift = true;
        CompletableFuture<Void> visited = visit(block, records -> {
            awaitsBlockToSift = false;
            // A compaction may have replaced the block meanwhile.
            if (maySift() && row.first().equals(block)) {
                siftFirst(row, records);
            }
        });
        if (!visited.isDone()) {
            Futures.onSuccess(visited, _ -> dropOldBlocks());
        }
    }

    private boolean mayDropFirst() {
        return newest.canSpareFirst(weightKept)
                && (!holdsUntilFiled || newest.first().isFiled || newest.canSpareFirst(2 * weightKept))
                && !hold.keepsFirstOf(newest, keepsAllOf, scratch);
    }

    private boolean maySift() {
        return !isClosed && !isCompacting && !isFiling;
    }

    private long share() {
        return weightKept / 2 / Math.max(1, newest.tenantCount());
    }

    /** Of the tenant's records in this row and the newer one. */
    private long weightFrom(BlockRow row, int tenant) {
        return newest.weightOf(tenant) + (row.equals(spared) ? spared.weightOf(tenant) : 0);
    }

    /** The tenant's share, less all that it has from the row's first block on. */
    private long shareLeft(BlockRow row, int tenant) {
        return keepsAllOf.test(tenant) ? Integer.MAX_VALUE : share() - weightFrom(row, tenant);
    }

    private boolean mayKeepAnyOfFirst(BlockRow row) {
        TenantTotals own = row.first().totals();
        return own.anyPlace(place -> shareLeft(row, own.tenantAt(place)) + own.weightAt(place) > 0);
    }

    /** Frees the row's first block, after passing on as many of its records as lie within their tenants' shares. */
    private void siftFirst(BlockRow row, ByteReader records) {
        boolean wasSpared = row.equals(spared);
        Block block = row.first();
        hasSparedUnfiled |= !wasSpared && !block.isFiled;
        unfiledDrops += hasSparedUnfiled ? 1 : 0;
        TenantTotals own = block.totals();
        long[] sharesLeft = new long[own.size()];
        long[] dropped = new long[own.size()];
        for (int place = 0; place < dropped.length; place++) {
            sharesLeft[place] = shareLeft(row, own.tenantAt(place));
            boolean keepsAny = sharesLeft[place] + own.weightAt(place) > 0;
            dropped[place] = keepsAny ? droppedThrough.get(own.tenantAt(place)) : own.lastPositionAt(place);
        }
        row.removeFirst();
        for (var record = new RecordCursor(records); record.next(); ) {
            int place = own.placeOf(record.tenant());
            sharesLeft[place] += record.weight();
            if (record.lastPosition() > dropped[place]) {
                dropped[place] =
                        Math.max(dropped[place], passOn(record, sharesLeft[place], wasSpared ? sifted : spared));
            }
        }
        for (int place = 0; place < dropped.length; place++) {
            if (dropped[place] > 0) {
                dropThrough(own.tenantAt(place), dropped[place]);
            }
        }
        block.release();
        planSifting(wasSpared, block.weight());
    }

    /** Returns the last of the record's positions that it leaves out, or 0. */
    private long passOn(RecordCursor record, long shareLeft, BlockRow kept) {
        if (record.weight() <= shareLeft) {
            kept.copy(record);
            return 0;
        }
        Cut cut = shareLeft > 0 ? cutter.cut(record.record(), (int) shareLeft) : null;
        if (cut == null) {
            return record.lastPosition();
        }
        kept.add(cut.rest());
        return cut.droppedThrough();
    }

    /** Sifting copies all that stays, so a large row waits until half of it can go. */
    private boolean isWorthSifting() {
        long staying = spared.tenants()
                .mapToLong(tenant -> Math.clamp(shareLeft(newest, tenant), 0, spared.weightOf(tenant)))
                .sum();
        return spared.bytes() < SMALL_ROW_BYTES || 2 * staying <= spared.weight();
    }

    /** What was spared goes too once its tenant has newer records. This gains on the sparing, so it comes to an end. */
    private void planSifting(boolean siftedSpared, long siftedWeight) {
        if (siftedSpared) {
            sparedBlocksToSift--;
        } else {
            weightSinceSifting += siftedWeight;
            if (weightSinceSifting < weightKept / 2) {
                return;
            }
            if (sifted.isEmpty() && !isWorthSifting()) {
                weightSinceSifting = 0;
                return;
            }
            sparedBlocksToSift = SIFTED_PER_DROPPED_BLOCK;
        }
        if (spared.isEmpty()) {
            spared = sifted;
            sifted = new BlockRow(scratch);
            weightSinceSifting = 0;
            sparedBlocksToSift = 0;
        }
    }
}
