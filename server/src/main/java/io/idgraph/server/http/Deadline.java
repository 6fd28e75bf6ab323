package io.idgraph.server.http;

/** When a client will have been too slow, by the coarse clock of its connection's thread. */
final class Deadline {
    private final HttpLimits limits;
    private long millis;
    private long bodyBeganMillis;

    Deadline(HttpLimits limits) {
        this.limits = limits;
    }

    boolean hasPassed(long now) {
        return now > millis;
    }

    /** It is the server's turn. */
    void suspend() {
        millis = Long.MAX_VALUE;
    }

    void awaitRequest(long now) {
        millis = now + limits.idleMillis();
    }

    /** Counts from the head's first byte. */
    void awaitRestOfHead(long now) {
        millis = Math.min(millis, now + limits.stallMillis());
    }

    void awaitBody(long now) {
        bodyBeganMillis = now;
        millis = now + limits.stallMillis();
    }

    void awaitRestOfBody(long now, long bytesSoFar) {
        millis = Math.min(bodyBeganMillis + limits.transferMillis(bytesSoFar), now) + limits.stallMillis();
    }

    void awaitReading(long now, int bytes) {
        millis = now + limits.unreadMillis() + limits.transferMillis(bytes);
    }
}
