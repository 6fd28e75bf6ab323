package io.idgraph.rpc;

/**
 * How long a short read waits for one replica before it asks another: three times what answers have lately taken. So
 * a distant or overloaded cluster, where all are late, is not asked everything twice.
 */
final class HedgeDelay {
    static final long MILLIS_MAX = 20;

    private static final long MILLIS_MIN = 3;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int TIMES_USUAL = 3;
    private static final int ANSWERS_AVERAGED = 32;

    private long usualNanos = MILLIS_MAX * NANOS_PER_MILLI / TIMES_USUAL;

    long millis() {
        return Math.clamp(TIMES_USUAL * usualNanos / NANOS_PER_MILLI, MILLIS_MIN, MILLIS_MAX);
    }

    void answeredAfter(long nanos) {
        usualNanos += (Math.min(nanos, MILLIS_MAX * NANOS_PER_MILLI) - usualNanos) / ANSWERS_AVERAGED;
    }
}
