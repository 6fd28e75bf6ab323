package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/** A queue of pieces of bytes, kept in the pool's pages so that it counts as used memory and spares the Java heap. */
public final class Spool {
    private final Memory memory;
    private final LongArrayFIFOQueue pages = new LongArrayFIFOQueue();
    private final IntArrayFIFOQueue pieceLengths = new IntArrayFIFOQueue();
    private int takenFromFirstPage;
    private int roomInLastPage;

    public Spool(Memory memory) {
        this.memory = memory;
    }

    public boolean isEmpty() {
        return pieceLengths.isEmpty();
    }

    public void add(byte[] piece, int length) {
        pieceLengths.enqueue(length);
        for (int done = 0; done < length; ) {
            if (roomInLastPage == 0) {
                pages.enqueue(memory.allocate(Memory.PAGE_BYTES));
                roomInLastPage = Memory.PAGE_BYTES;
            }
            int part = Math.min(length - done, roomInLastPage);
            Native.write(pages.lastLong() + Memory.PAGE_BYTES - roomInLastPage, piece, done, part);
            roomInLastPage -= part;
            done += part;
        }
    }

    /** Takes whole pieces, joined, until there are this many bytes or no more pieces. */
    public byte[] take(int enoughBytes) {
        int length = 0;
        while (length < enoughBytes && !isEmpty()) {
            length += pieceLengths.dequeueInt();
        }
        byte[] taken = new byte[length];
        for (int done = 0; done < length; ) {
            int part = Math.min(length - done, Memory.PAGE_BYTES - takenFromFirstPage);
            Native.read(pages.firstLong() + takenFromFirstPage, taken, done, part);
            done += part;
            takenFromFirstPage += part;
            if (takenFromFirstPage == Memory.PAGE_BYTES) {
                memory.free(pages.dequeueLong(), Memory.PAGE_BYTES);
                takenFromFirstPage = 0;
            }
        }
        if (isEmpty()) {
            clear();
        }
        return taken;
    }

    public void clear() {
        while (!pages.isEmpty()) {
            memory.free(pages.dequeueLong(), Memory.PAGE_BYTES);
        }
        pieceLengths.clear();
        takenFromFirstPage = 0;
        roomInLastPage = 0;
    }
}
