package io.idgraph.replication.node;

/** Spaces transfers out so that together they keep to a rate. */
public final class RateLimiter {
    private final long bytesPerSecond;
    private double freeAtMillis = Double.NEGATIVE_INFINITY;

    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Accounts for bytes whose transfer began at the first time, and returns how long to wait before the next. */
    public long delayAfter(int bytes, long startedMillis, long nowMillis) {
        freeAtMillis = Math.max(freeAtMillis, (double) startedMillis) + bytes * 1000.0 / bytesPerSecond;
        return Math.max(0, (long) freeAtMillis - nowMillis);
    }
}
