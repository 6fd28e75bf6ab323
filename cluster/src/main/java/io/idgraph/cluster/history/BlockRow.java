package io.idgraph.cluster.history;

import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A queue of blocks, oldest first, and what each tenant's records in it weigh. */
final class BlockRow {
    private final ScratchFile scratch;
    private final List<Block> blocks = new ArrayList<>();
    /** The last block, which takes the records. The totals leave it out. */
    private @Nullable Block open;

    /** Tenants and their last positions stay when their blocks are removed. */
    private final TenantTotals totals = new TenantTotals(0);

    private long weight;
    private long bytes;

    BlockRow(ScratchFile scratch) {
        this.scratch = scratch;
    }

    boolean isEmpty() {
        return blocks.isEmpty();
    }

    Stream<Block> blocks() {
        return blocks.stream();
    }

    /** Whether such a record would be the first of a block that follows others. */
    boolean wouldGrowBy(int contentBytes) {
        return open != null && !open.hasRoomFor(contentBytes);
    }

    /** Whether it has this much weight without its first block. */
    boolean canSpareFirst(long weightKept) {
        return blocks.size() > 1 && weight - blocks.getFirst().weight() >= weightKept;
    }

    long weight() {
        return weight;
    }

    long bytes() {
        return bytes;
    }

    long weightOf(int tenant) {
        return totals.weightOf(tenant) + (open == null ? 0 : open.totals().weightOf(tenant));
    }

    /** Of all the records that it has ever had. */
    long lastPositionOf(int tenant) {
        return Math.max(
                totals.lastPositionOf(tenant), open == null ? 0 : open.totals().lastPositionOf(tenant));
    }

    /** Those that have ever had a record in a full block. */
    int tenantCount() {
        return totals.size();
    }

    IntStream tenants() {
        return IntStream.range(0, totals.size()).map(totals::tenantAt);
    }

    void add(HistoryRecord record) {
        record.addTo(this::add);
    }

    /** The caller writes the content to the result. */
    ByteWriter add(int tenant, long lastPosition, int recordWeight, ChainLink link, int contentBytes) {
        return blockFor(recordWeight, contentBytes).add(tenant, lastPosition, recordWeight, link, contentBytes);
    }

    void copy(RecordCursor record) {
        blockFor(record.weight(), record.contentBytes()).copy(record);
    }

    private Block blockFor(int recordWeight, int contentBytes) {
        Block last = open != null && open.hasRoomFor(contentBytes) ? open : beginBlock();
        weight += recordWeight;
        bytes += contentBytes;
        return last;
    }

    private Block beginBlock() {
        Block full = open;
        open = new Block(scratch, full);
        if (full != null) {
            totals.addAll(full.totals());
            full.moveToDisk();
        }
        blocks.add(open);
        return open;
    }

    Block first() {
        return blocks.getFirst();
    }

    Block removeFirst() {
        Block first = blocks.removeFirst();
        if (blocks.isEmpty()) {
            open = null;
        } else {
            weigh(first, -1);
        }
        weight -= first.weight();
        bytes -= first.bytes();
        return first;
    }

    /** Puts a block with some of its records in the place of another. */
    void replace(Block old, List<HistoryRecord> kept) {
        var block = new Block(scratch, old);
        kept.forEach(record -> record.addTo(block::add));
        blocks.set(blocks.indexOf(old), block);
        weight += block.weight() - old.weight();
        bytes += block.bytes() - old.bytes();
        if (old.equals(open)) {
            open = block;
        } else {
            weigh(old, -1);
            weigh(block, 1);
            block.moveToDisk();
        }
        old.release();
    }

    private void weigh(Block block, int sign) {
        totals.weigh(block.totals(), sign);
    }

    void clear() {
        while (!isEmpty()) {
            removeFirst().release();
        }
    }
}
