package io.idgraph.server;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Collects the heap's old garbage before it takes the process past its memory. Left alone, the collector lets the heap
 * grow to its maximum first, which a node with nearly full tables has no room for.
 */
final class HeapWatch implements Runnable, AutoCloseable {
    private static final long PERIOD_MILLIS = 20;

    /** Neither the heap nor the tables get pages faster, so a node with much room need not look at every period. */
    private static final long GROWTH_BYTES_PER_PERIOD = 128 << 20;

    private static final long PERIODS_PER_LOOK_MAX = 25;

    /** Compiled code, threads, the buffers of sockets and files, and what the heap can grow by between two looks. */
    private static final long OTHER_BYTES = 288 << 20;

    /** A collection stops the node, so the heap must have grown by this much since the last. */
    private static final long WORTH_COLLECTING_BYTES = 48 << 20;

    /** What was alive at the last collection may have died since. Each further try waits twice as long. */
    private static final long LOOKS_BEFORE_RETRY = 5_000 / PERIOD_MILLIS;

    private final long memoryBytes;
    private final LongSupplier tableBytes;
    private final LongSupplier heapBytes;
    private final Runnable collect;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("heap-watch").daemon().factory());
    private long heapAfterLast;
    private long looksSinceLast;
    private long looksBeforeRetry = Long.MAX_VALUE;

    /**
     * @param tableBytes what tables and stashes have taken outside the heap
     * @param heapBytes what the heap has taken from the system, garbage and free room included
     */
    HeapWatch(long memoryBytes, LongSupplier tableBytes, LongSupplier heapBytes, Runnable collect) {
        this.memoryBytes = memoryBytes;
        this.tableBytes = tableBytes;
        this.heapBytes = heapBytes;
        this.collect = collect;
        heapAfterLast = heapBytes.getAsLong();
    }

    /** For a heap that has been grown before this was made, and can give that back. */
    void countGrowthFrom(long bytes) {
        heapAfterLast = bytes;
    }

    /** Not on the loop, since one long task of that can fill the heap, and so can the HTTP threads meanwhile. */
    void start() {
        thread.execute(this::keepLooking);
    }

    /** Until the next look. */
    long restMillis() {
        long room = memoryBytes - tableBytes.getAsLong() - heapBytes.getAsLong() - OTHER_BYTES;
        return PERIOD_MILLIS * Math.clamp(room / GROWTH_BYTES_PER_PERIOD, 1, PERIODS_PER_LOOK_MAX);
    }

    private void keepLooking() {
        run();
        var _ = thread.schedule(this::keepLooking, restMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    @Override
    public void run() {
        long heap = heapBytes.getAsLong();
        heapAfterLast = Math.min(heapAfterLast, heap);
        boolean hasGrown = heap > heapAfterLast + WORTH_COLLECTING_BYTES;
        boolean isRetryDue = ++looksSinceLast >= looksBeforeRetry;
        if ((hasGrown || isRetryDue) && tableBytes.getAsLong() + heap + OTHER_BYTES > memoryBytes) {
            collect.run();
            heapAfterLast = heapBytes.getAsLong();
            looksSinceLast = 0;
            looksBeforeRetry = hasGrown ? LOOKS_BEFORE_RETRY : 2 * looksBeforeRetry;
        }
    }
}
