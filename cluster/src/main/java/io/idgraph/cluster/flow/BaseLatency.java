package io.idgraph.cluster.flow;

/**
 * How long a write takes when it meets no queue, as the least of the last seconds. Credit is sized by it, so that a
 * distant cluster's rate is not a fixed window over its round trip.
 */
final class BaseLatency {
    private static final long WINDOW_MILLIS = 2_000;

    /** A cluster whose quickest write is slower is cold or starved, and more credit would only lengthen its queues. */
    private static final long MILLIS_MAX = 500;

    private long millis;
    private long leastInWindow = MILLIS_MAX;
    private long windowEndsAt = Long.MIN_VALUE;
    private boolean hasStandingQueue;
    private boolean isKnown;

    /** While the caller is known to keep the cluster's queues filled, a sample can only lower the result. */
    void add(long tookMillis, boolean isQueueKnown, long now) {
        leastInWindow = Math.min(leastInWindow, tookMillis);
        hasStandingQueue |= isQueueKnown;
        millis = Math.min(millis, tookMillis);
        if (windowEndsAt == Long.MIN_VALUE) {
            windowEndsAt = now + WINDOW_MILLIS;
        } else if (now >= windowEndsAt) {
            millis = hasStandingQueue ? millis : leastInWindow;
            isKnown = true;
            leastInWindow = MILLIS_MAX;
            hasStandingQueue = false;
            windowEndsAt = now + WINDOW_MILLIS;
        }
    }

    boolean isKnown() {
        return isKnown;
    }

    /** How long a write takes that waits so long in queues. */
    long plus(long queueMillis) {
        return millis + queueMillis;
    }
}
