package io.idgraph.cluster.history;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/** A queue of blocks, oldest first, and what each tenant's records in it weigh. */
final class BlockRow {
    private final ScratchFile scratch;
    private final Deque<Block> blocks = new ArrayDeque<>();
    private final Int2LongOpenHashMap weights = new Int2LongOpenHashMap();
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

    /** Whether the record would be the first of a block that follows others. */
    boolean wouldGrowBy(HistoryRecord record) {
        return !blocks.isEmpty() && !blocks.getLast().hasRoomFor(record);
    }

    /** Whether it has this much weight without its first block. */
    boolean canSpareFirst(long weightKept) {
        return blocks.size() > 1 && weight - blocks.getFirst().weight() >= weightKept;
    }

    long bytes() {
        return bytes;
    }

    long weightOf(int tenant) {
        return weights.get(tenant);
    }

    int bytesInLastBlock() {
        return blocks.isEmpty() ? 0 : blocks.getLast().bytesInMemory();
    }

    void add(HistoryRecord record) {
        if (blocks.isEmpty()) {
            blocks.add(new Block(scratch, true));
        } else if (wouldGrowBy(record)) {
            blocks.getLast().moveToDisk();
            blocks.add(new Block(scratch, false));
        }
        blocks.getLast().add(record);
        weights.addTo(record.tenant(), record.weight());
        weight += record.weight();
        bytes += record.content().remaining();
    }

    Block first() {
        return blocks.getFirst();
    }

    Block removeFirst() {
        Block first = blocks.removeFirst();
        first.weights().int2LongEntrySet().forEach(own -> weights.addTo(own.getIntKey(), -own.getLongValue()));
        weight -= first.weight();
        bytes -= first.bytes();
        return first;
    }

    void clear() {
        while (!isEmpty()) {
            removeFirst().release();
        }
    }
}
