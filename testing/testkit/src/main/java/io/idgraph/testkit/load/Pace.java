package io.idgraph.testkit.load;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A timetable shared by several senders. Latency is counted from when a request was due, not from when
 * it left, so a stalled server cannot hide its stall by holding the senders up.
 */
public final class Pace {
    private static final double NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();

    private final long startNanos = System.nanoTime();
    private final AtomicLong scheduled = new AtomicLong();
    private final double perSecond;

    /** A rate of 0 makes everything due at once. */
    public Pace(double perSecond) {
        this.perSecond = perSecond;
    }

    /** Waits for the turn of this many items, and returns the time at which it was due. */
    public long awaitTurn(int items) {
        if (perSecond == 0) {
            return System.nanoTime();
        }
        long due = startNanos + (long) (scheduled.getAndAdd(items) * NANOS_PER_SECOND / perSecond);
        for (long wait = due - System.nanoTime(); wait > 0; wait = due - System.nanoTime()) {
            LockSupport.parkNanos(wait);
        }
        return due;
    }
}
