package io.idgraph.cluster.history;

import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A queue of blocks, oldest first, and what each tenant's records in it weigh. */
final class BlockRow {
    private final ScratchFile scratch;
    private final List<Block> blocks = new ArrayList<>();
    /** The last block, which takes the records. The two maps leave it out. */
    private @Nullable Block open;

    private final Int2LongOpenHashMap weights = new Int2LongOpenHashMap();
    /** Also for the blocks that have been removed. */
    private final Int2LongOpenHashMap lastPositions = new Int2LongOpenHashMap();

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
        return weights.get(tenant) + (open == null ? 0 : open.weights().get(tenant));
    }

    /** Of all the records that it has ever had. */
    long lastPositionOf(int tenant) {
        return Math.max(
                lastPositions.get(tenant),
                open == null ? 0 : open.lastPositions().get(tenant));
    }

    /** Those that have ever had a record in a full block. */
    int tenantCount() {
        return lastPositions.size();
    }

    IntStream tenants() {
        return lastPositions.keySet().intStream();
    }

    void add(HistoryRecord record) {
        record.addTo(this::add);
    }

    /** The caller writes the content to the result. */
    ByteWriter add(int tenant, long lastPosition, int recordWeight, ChainLink link, int contentBytes) {
        Block last = open != null && open.hasRoomFor(contentBytes) ? open : beginBlock();
        weight += recordWeight;
        bytes += contentBytes;
        return last.add(tenant, lastPosition, recordWeight, link, contentBytes);
    }

    private Block beginBlock() {
        if (open != null) {
            weigh(open, 1);
            lastPositions.putAll(open.lastPositions());
            open.moveToDisk();
        }
        open = new Block(scratch, open);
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
        Int2LongMaps.fastForEach(block.weights(), own -> weights.addTo(own.getIntKey(), sign * own.getLongValue()));
    }

    void clear() {
        while (!isEmpty()) {
            removeFirst().release();
        }
    }
}
