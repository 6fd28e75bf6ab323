package io.idgraph.testkit.field;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** When traffic starts, when its timing starts, and when both end, by {@link System#nanoTime}. */
record Window(long startNanos, long timedFromNanos, long endNanos) {
    private static final Duration LEAD = Duration.ofMillis(200);

    static Window of(FieldLoad.Schedule schedule) throws IOException {
        Duration lead = schedule.start() == null ? LEAD : Duration.between(Instant.now(), schedule.start());
        if (lead.isNegative()) {
            throw new IOException("this driver was ready %d ms after the start".formatted(-lead.toMillis()));
        }
        long start = System.nanoTime() + lead.toNanos();
        long timedFrom = start + schedule.warmUp().toNanos();
        return new Window(start, timedFrom, timedFrom + schedule.timed().toNanos());
    }

    static void sleepUntil(long nanos) {
        for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    /**
     * When a turn is due that would come this long after the start at the full rate. The rate climbs through the first
     * half of the warm-up, since a driver whose code is not yet compiled would fall behind, and then send a burst.
     */
    double nanosUntilDue(double atFullRate) {
        double climb = (timedFromNanos - startNanos) / 2.0;
        return atFullRate < climb / 2 ? Math.sqrt(2 * climb * atFullRate) : atFullRate + climb / 2;
    }

    boolean times(long nanos) {
        return nanos - timedFromNanos >= 0 && nanos - endNanos < 0;
    }
}
