package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A stack of cells of one size. It never has more than a few holes, because the top cell moves into any further one.
 * So memory stays dense even when all records outgrow a size together, as they do in a backfill. The first blocks are
 * small and each is twice the last, up to a page, so few records take little room.
 */
final class Cells {
    static final int LARGEST_BYTES = 2048;

    private static final int STEP_BITS = 4;

    /** Most holes are taken again soon, which saves a move and the cache miss of finding the moved record's slot. */
    private static final int HOLES_MAX = 16;

    interface MoveListener {
        void moved(long from, long to);
    }

    private final int cellBytes;
    private final LongArrayList holes = new LongArrayList(0);
    private final Memory memory;
    private final LongArrayList blocks = new LongArrayList(2);
    private int lastBlockBytes;
    private int usedInLastBlock;
    private long bytes;

    Cells(Memory memory, int recordBytes) {
        this.memory = memory;
        int shift = stepShift(recordBytes);
        cellBytes = (((recordBytes - 1) >>> shift) + 1) << shift;
    }

    /** Sizes rise by 4 bytes up to 128, then in 16 steps to each doubling, which wastes about 2%. */
    static int sizeClassOf(int recordBytes) {
        int shift = stepShift(recordBytes);
        return ((shift - 2) << STEP_BITS) + ((recordBytes - 1) >>> shift);
    }

    long bytes() {
        return bytes;
    }

    long take() {
        if (!holes.isEmpty()) {
            return holes.popLong();
        }
        if (usedInLastBlock + cellBytes > lastBlockBytes) {
            lastBlockBytes = blockBytes(blocks.size());
            blocks.add(memory.allocate(lastBlockBytes));
            bytes += lastBlockBytes;
            usedInLastBlock = 0;
        }
        usedInLastBlock += cellBytes;
        return top();
    }

    void free(long cell, MoveListener listener) {
        holes.add(cell);
        if (holes.size() <= HOLES_MAX) {
            return;
        }
        long top = top();
        if (!holes.rem(top)) {
            Native.copy(top, holes.popLong(), cellBytes);
            listener.moved(top, cell);
        }
        usedInLastBlock -= cellBytes;
        if (usedInLastBlock == 0) {
            freeLastBlock();
        }
    }

    void clear() {
        holes.clear();
        while (!blocks.isEmpty()) {
            freeLastBlock();
        }
    }

    private long top() {
        return blocks.topLong() + usedInLastBlock - cellBytes;
    }

    private void freeLastBlock() {
        memory.free(blocks.popLong(), lastBlockBytes);
        bytes -= lastBlockBytes;
        lastBlockBytes = blocks.isEmpty() ? 0 : blockBytes(blocks.size() - 1);
        usedInLastBlock = lastBlockBytes - lastBlockBytes % cellBytes;
    }

    private int blockBytes(int index) {
        return Memory.blockBytesFor((long) Memory.blockBytesFor(cellBytes) << Math.min(index, Memory.BLOCK_SIZES));
    }

    private static int stepShift(int recordBytes) {
        return Math.max(2, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(recordBytes - 1) - STEP_BITS);
    }
}
