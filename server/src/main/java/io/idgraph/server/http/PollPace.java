package io.idgraph.server.http;

/**
 * Decides whether the lookup thread spaces the polls of its sockets. Waking up with cold caches, and waking the client, cost more
 * than a lookup does, so requests that come steadily are left to gather.
 *
 * <p>That would throttle clients whose connections send the next request as soon as they have an answer. So there is no pace
 * unless the connections are idle for longer than the interval.
 */
final class PollPace {
    static final long INTERVAL_NANOS = 1_000_000;
    static final long WINDOW_NANOS = 50_000_000;

    private static final double REQUESTS_PER_INTERVAL_MIN = 2;
    private static final double SHARE_OF_CONNECTIONS_PER_INTERVAL_MAX = 0.75;

    private int connections;
    private long waitedNanos;
    private long requests;
    private long windowStart;
    private long lastPoll;
    private boolean isPaced;

    /** Lets a connection be counted once a window. A set of them would cost each request several cache misses. */
    static class Connection {
        private long lastWindow = Long.MIN_VALUE;
    }

    PollPace(long now) {
        windowStart = now;
        lastPoll = now;
    }

    /** Requests that came in one read count as one. */
    void countRequest(Connection connection, long nanosWaitedForLoop) {
        requests++;
        waitedNanos += nanosWaitedForLoop;
        connections += connection.lastWindow == windowStart ? 0 : 1;
        connection.lastWindow = windowStart;
    }

    /** Call before each poll. Gives how long to sleep first. */
    long nanosToPoll(long now) {
        if (now - windowStart >= WINDOW_NANOS) {
            double perInterval = (double) requests * INTERVAL_NANOS / (now - windowStart);
            double waiting = (double) waitedNanos / (now - windowStart);
            isPaced = perInterval >= REQUESTS_PER_INTERVAL_MIN
                    && perInterval + waiting <= SHARE_OF_CONNECTIONS_PER_INTERVAL_MAX * connections;
            windowStart = now;
            requests = 0;
            connections = 0;
            waitedNanos = 0;
        }
        return isPaced ? Math.max(0, lastPoll + INTERVAL_NANOS - now) : 0;
    }

    void polledAt(long now) {
        lastPoll = now;
    }
}
