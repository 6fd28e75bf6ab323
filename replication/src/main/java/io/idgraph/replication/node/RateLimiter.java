package io.idgraph.replication.node;

/** Spaces transfers out so that together they keep to a rate. */
public final class RateLimiter {
    private final long bytesPerSecond;
    private long freeAtMillis = Long.MIN_VALUE;

    RateLimiter(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Accounts for bytes whose transfer began at the first time, and returns how long to wait before the next. */
    public long delayAfter(int bytes, long startedMillis, long nowMillis) {
        freeAtMillis = Math.max(freeAtMillis, startedMillis) + bytes * 1000L / bytesPerSecond;
        return Math.max(0, freeAtMillis - nowMillis);
    }
}
