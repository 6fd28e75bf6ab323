package io.idgraph.simulated;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Fails a fuzz test whose small input makes this thread allocate much. */
public final class AllocationLimit {
    private static final long BYTES_MAX = 64 << 20;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private AllocationLimit() {}

    /** Each failure names the input. */
    public static void check(String input, Runnable work) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            work.run();
        } catch (AssertionError | OutOfMemoryError | StackOverflowError stopped) {
            throw new AssertionError("after " + input, stopped);
        }
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        if (allocated >= BYTES_MAX) {
            throw new AssertionError(allocated + " bytes were allocated for " + input);
        }
    }
}
