package io.idgraph.server.http;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Notices when the whole process has stood still. Requests lie in its sockets meanwhile, and their clients give up. */
public final class Standstills {
    /** How long a node that has stood still takes to read what came meanwhile. */
    public static final long BACKLOG_MILLIS = 500;

    static final long PULSE_MILLIS = 50;
    private static final long STILL_MILLIS_MIN = 800;

    private final LongSupplier millis;
    private volatile long lastPulse;
    private volatile @Nullable Span last;

    /** How many milliseconds ago one began and ended. */
    public record Standstill(long sinceStart, long sinceEnd) {}

    private record Span(long start, long end) {}

    Standstills(LongSupplier millis) {
        this.millis = millis;
        lastPulse = millis.getAsLong();
    }

    /** From one thread, which has little else to do. */
    void pulse() {
        long now = millis.getAsLong();
        // In this order, so that no thread sees the new pulse without the standstill.
        if (now - lastPulse >= STILL_MILLIS_MIN) {
            last = spanBetween(lastPulse, now);
        }
        lastPulse = now;
    }

    /** Any thread, also one that wakes before the pulse. */
    @Nullable
    Standstill last() {
        long pulse = lastPulse;
        long now = millis.getAsLong();
        Span span = now - pulse >= STILL_MILLIS_MIN ? spanBetween(pulse, now) : last;
        return span == null ? null : new Standstill(now - span.start, now - span.end);
    }

    /** One that begins before the backlog of the last has been read continues it. */
    private Span spanBetween(long start, long end) {
        Span before = last;
        return new Span(before != null && start - before.end < BACKLOG_MILLIS ? before.start : start, end);
    }
}
