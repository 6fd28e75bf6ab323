package io.idgraph.server;

import java.util.function.LongSupplier;

/**
 * Collects the heap's old garbage before it takes the process past its memory. Left alone, the collector lets the heap
 * grow to its maximum first, which a node with nearly full tables has no room for.
 */
final class HeapWatch implements Runnable {
    /** Compiled code, threads and the buffers of sockets and files. */
    private static final long OTHER_BYTES = 192 << 20;
    /** A collection stops the node, so the heap must have grown by this much since the last. */
    private static final long WORTH_COLLECTING_BYTES = 64 << 20;

    /** The collector gives free room back a little more each time, and all of it the fourth. */
    private static final int COLLECTIONS_TO_SHRINK = 4;

    private final long memoryBytes;
    private final LongSupplier tableBytes;
    private final LongSupplier heapBytes;
    private final Runnable collect;
    private long heapAfterLast;
    private int collectionsLeft;

    /** @param heapBytes what the heap has taken from the system, garbage and free room included */
    HeapWatch(long memoryBytes, LongSupplier tableBytes, LongSupplier heapBytes, Runnable collect) {
        this.memoryBytes = memoryBytes;
        this.tableBytes = tableBytes;
        this.heapBytes = heapBytes;
        this.collect = collect;
        heapAfterLast = heapBytes.getAsLong();
    }

    @Override
    public void run() {
        long heap = heapBytes.getAsLong();
        heapAfterLast = Math.min(heapAfterLast, heap);
        if (heap > heapAfterLast + WORTH_COLLECTING_BYTES) {
            collectionsLeft = COLLECTIONS_TO_SHRINK;
        }
        if (collectionsLeft > 0 && tableBytes.getAsLong() + heap + OTHER_BYTES > memoryBytes) {
            collectionsLeft--;
            collect.run();
            heapAfterLast = heapBytes.getAsLong();
        }
    }
}
