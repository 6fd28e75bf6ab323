package io.idgraph.server;

import java.util.function.LongSupplier;

/**
 * Collects the heap's old garbage before it takes the process past its memory. Left alone, the collector lets the heap
 * grow to its maximum first, which a node with nearly full tables has no room for. A bulk load leaves a third as much
 * garbage as it adds to the tables, and that is not left to pile up either.
 */
final class HeapWatch implements Runnable {
    /** Compiled code, threads, the buffers of sockets and files, and what the heap can grow by between two looks. */
    private static final long OTHER_BYTES = 288 << 20;

    /** A collection stops the node, so the heap must have grown by this much since the last. */
    private static final long WORTH_COLLECTING_BYTES = 48 << 20;

    private static final long GARBAGE_OF_LOAD_BYTES_MAX = 128 << 20;

    /** With less, the heap's growth may be the state of new tenants, and a collection would stop the node for nothing. */
    private static final long LOAD_BYTES_MIN = 512 << 20;

    private final long memoryBytes;
    private final LongSupplier tableBytes;
    private final LongSupplier heapBytes;
    private final Runnable collect;
    private long heapAfterLast;
    private long tablesAtLast;

    /**
     * @param tableBytes what the tables have taken outside the heap
     * @param heapBytes what the heap has taken from the system, garbage and free room included
     */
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
        long growth = heap - heapAfterLast;
        long tables = tableBytes.getAsLong();
        boolean needsRoom = growth > WORTH_COLLECTING_BYTES && tables + heap + OTHER_BYTES > memoryBytes;
        // A heap that outgrows the tables holds requests or large profiles, and would soon be as large again.
        boolean isFromLoad = growth > Math.max(GARBAGE_OF_LOAD_BYTES_MAX, heapAfterLast)
                && tables - tablesAtLast > Math.max(LOAD_BYTES_MIN, growth);
        if (needsRoom || isFromLoad) {
            collect.run();
            tablesAtLast = tables;
            heapAfterLast = heapBytes.getAsLong();
        }
    }
}
