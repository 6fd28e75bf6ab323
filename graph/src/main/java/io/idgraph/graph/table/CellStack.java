package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntConsumer;

/**
 * A stack of cells of one size. It never has more than a few holes, because the top cell moves into any further one.
 * So memory stays dense even when all records outgrow a size together, as they do in a backfill. The first blocks are
 * small and each is twice the last, up to a page, so few records take little room.
 */
final class CellStack {
    static final int LARGEST_BYTES = 2048;

    /** These low bits of a cell's first word are clear while it is a hole. */
    static final int USE_BITS = 16;

    private static final long NO_HOLE = 0;

    private static final int STEP_BITS = 4;

    /** Most holes are taken again soon, which saves a move and the cache miss of finding the moved record's slot. */
    private static final int HOLES_MAX = 16;

    interface MoveListener {
        void moved(long from, long to);
    }

    private final int cellBytes;
    private final Memory memory;
    private final IntConsumer onResize;
    private final LongArrayList blocks = new LongArrayList(2);
    private int lastBlockBytes;
    private int usedInLastBlock;
    private long lastBlock;

    /** Each has the address of the next in its first word. */
    private long firstHole = NO_HOLE;

    private int holes;

    /** @param onResize is told of the bytes that it takes from the pool, or gives back */
    CellStack(Memory memory, int recordBytes, IntConsumer onResize) {
        this.onResize = onResize;
        this.memory = memory;
        int shift = stepShift(recordBytes);
        cellBytes = (((recordBytes - 1) >>> shift) + 1) << shift;
    }

    /** Sizes rise by 4 bytes up to 128, then in 16 steps to each doubling, which wastes about 2%. */
    static int sizeClassOf(int recordBytes) {
        int shift = stepShift(recordBytes);
        return ((shift - 2) << STEP_BITS) + ((recordBytes - 1) >>> shift);
    }

    static boolean isInUse(long firstWord) {
        return (firstWord & ((1 << USE_BITS) - 1)) != 0;
    }

    long take() {
        if (holes > 0) {
            return takeHole();
        }
        if (usedInLastBlock + cellBytes > lastBlockBytes) {
            lastBlockBytes = blockBytes(blocks.size());
            lastBlock = memory.allocate(lastBlockBytes);
            blocks.add(lastBlock);
            onResize.accept(lastBlockBytes);
            usedInLastBlock = 0;
        }
        usedInLastBlock += cellBytes;
        return top();
    }

    void free(long cell, MoveListener listener) {
        if (holes < HOLES_MAX) {
            addHole(cell);
            return;
        }
        long top = top();
        if (!isInUse(Native.getLong(top))) {
            removeHole(top);
            addHole(cell);
        } else if (top != cell) {
            Native.copy(top, cell, cellBytes);
            listener.moved(top, cell);
        }
        usedInLastBlock -= cellBytes;
        if (usedInLastBlock == 0) {
            freeLastBlock();
        }
    }

    void clear() {
        firstHole = NO_HOLE;
        holes = 0;
        while (!blocks.isEmpty()) {
            freeLastBlock();
        }
    }

    private void addHole(long cell) {
        Native.putLong(cell, firstHole << USE_BITS);
        firstHole = cell;
        holes++;
    }

    private long takeHole() {
        long hole = firstHole;
        firstHole = holeAfter(hole);
        holes--;
        return hole;
    }

    private void removeHole(long hole) {
        if (hole == firstHole) {
            takeHole();
            return;
        }
        long before = firstHole;
        while (holeAfter(before) != hole) {
            before = holeAfter(before);
        }
        Native.putLong(before, Native.getLong(hole));
        holes--;
    }

    private static long holeAfter(long hole) {
        return Native.getLong(hole) >>> USE_BITS;
    }

    private long top() {
        return lastBlock + usedInLastBlock - cellBytes;
    }

    private void freeLastBlock() {
        memory.free(blocks.popLong(), lastBlockBytes);
        onResize.accept(-lastBlockBytes);
        lastBlock = blocks.isEmpty() ? 0 : blocks.topLong();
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
