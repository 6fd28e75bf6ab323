package io.idgraph.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A moment on the clock of {@link System#nanoTime}. */
record Deadline(long nanoTime) {
    /** As good as for ever, and far from overflowing. */
    private static final Duration LONGEST = Duration.ofDays(36_500);

    static Deadline in(Duration duration) {
        return new Deadline(System.nanoTime() + (duration.compareTo(LONGEST) < 0 ? duration : LONGEST).toNanos());
    }

    static Deadline now() {
        return in(Duration.ZERO);
    }

    static Deadline never() {
        return in(LONGEST);
    }

    Deadline plus(Duration more) {
        return new Deadline(nanoTime + more.toNanos());
    }

    boolean isBefore(Deadline other) {
        return nanoTime - other.nanoTime < 0;
    }

    Deadline orSooner(Deadline other) {
        return nanoTime - other.nanoTime <= 0 ? this : other;
    }

    Deadline orLater(Deadline other) {
        return orSooner(other).equals(this) ? other : this;
    }

    void await() {
        try {
            TimeUnit.NANOSECONDS.sleep(nanosLeft());
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
    }

    long nanosLeft() {
        return nanoTime - System.nanoTime();
    }

    boolean hasPassed() {
        return nanosLeft() <= 0;
    }
}
