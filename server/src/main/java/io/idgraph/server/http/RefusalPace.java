package io.idgraph.server.http;

/**
 * How long one thread holds back each 413 or 429. A few go at once, but clients that ignore {@code Retry-After} must not
 * fill the thread with their refusals, or with the bodies that it has to pass over.
 */
public final class RefusalPace {
    private static final long NANOS_PER_REFUSAL = 300_000;

    /** About 40 times what it takes to pass over one. */
    private static final long NANOS_PER_BYTE = 40;

    private static final long BYTES_MAX = 8 << 20;
    private static final long CREDIT_NANOS = 20_000_000;
    private static final long DELAY_NANOS_MAX = 1_000_000_000;

    private long dueAt;

    public RefusalPace(long nowNanos) {
        dueAt = nowNanos;
    }

    public long delayNanos(long bodyBytes, long nowNanos) {
        long delay = Math.clamp(dueAt - nowNanos, -CREDIT_NANOS, DELAY_NANOS_MAX);
        dueAt = nowNanos + delay + NANOS_PER_REFUSAL + NANOS_PER_BYTE * Math.min(bodyBytes, BYTES_MAX);
        return delay;
    }
}
