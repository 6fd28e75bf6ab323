package io.idgraph.server.http;

import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Whether the node's loop has time to serve HTTP too. Its share of a core shows a lasting load, and the number of
 * requests shows a flood at once. Once either is too high the answer stays no for a while, since moving is not free.
 */
final class SpareTime {
    static final int REQUESTS_MAX = 16;
    static final long WINDOW_NANOS = 200_000_000;
    static final long REST_NANOS = 1_000_000_000;

    /** The gap between these is about what HTTP adds. */
    private static final double LEAVE_ABOVE_SHARE = 0.85;

    private static final double RETURN_BELOW_SHARE = 0.6;

    private final LongSupplier clock;
    private final LongSupplier cpuNanos;
    private final IntSupplier requests;
    private long windowStart;
    private long cpuAtWindowStart;
    private long busyUntil = Long.MIN_VALUE;

    SpareTime(LongSupplier clock, LongSupplier cpuNanos, IntSupplier requests) {
        this.clock = clock;
        this.cpuNanos = cpuNanos;
        this.requests = requests;
        this.windowStart = clock.getAsLong();
    }

    synchronized boolean isLeft() {
        long now = clock.getAsLong();
        boolean busy = requests.getAsInt() >= REQUESTS_MAX;
        if (now - windowStart >= WINDOW_NANOS) {
            long cpu = cpuNanos.getAsLong();
            double share = (double) (cpu - cpuAtWindowStart) / (now - windowStart);
            busy |= share > (now < busyUntil ? RETURN_BELOW_SHARE : LEAVE_ABOVE_SHARE);
            windowStart = now;
            cpuAtWindowStart = cpu;
        }
        if (busy) {
            busyUntil = now + REST_NANOS;
        }
        return now >= busyUntil;
    }
}
