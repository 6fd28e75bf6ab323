package io.idgraph.replication.checkpoint;

/**
 * How much of the loop one checkpoint takes, as it is written or loaded. A large share lengthens every wait of a busy node,
 * so there it is as small as its {@link CheckpointSchedule} allows. Elsewhere it pays to be done soon, since writes cost
 * more meanwhile.
 */
final class CheckpointPace {
    private static final double BUSY_SHARE = 0.05;
    private static final double AWAITED_SHARE = 0.15;
    private static final double CALM_SHARE = 0.2;
    private static final double URGENT_SHARE = 0.5;

    /** Waits hardly grow while the loop is less busy than this. */
    private static final double CALM_BELOW = 0.55;

    /** The loop's other work is left this many times what it needs, so that its queues stay short. */
    private static final double HEADROOM = 1.4;

    private static final long SHORTEST_STEP_NANOS = 250_000;
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A step in which the process was paused must not be followed by twenty times that pause. */
    private static final long REST_MILLIS_MAX = 100;

    private double share = BUSY_SHARE;
    private long adjustedAtNanos;
    private long cpuNanosAtAdjusting;
    private long ownNanos;
    private long owedNanos;

    /**
     * @param hurry from 0 to 1
     * @param isAwaited whether another replica waits for this checkpoint, or for one that must follow it
     * @param isBehind whether work is piling up on the loop, whose CPU time does not show its waits for a core
     * @param cpuNanos what the loop has used so far
     */
    void adjustForWriting(double hurry, boolean isAwaited, boolean isBehind, long nowNanos, long cpuNanos) {
        double others = Math.max(measureOthers(nowNanos, cpuNanos), isBehind ? 1 : 0);
        double least = isAwaited
                ? Math.min(URGENT_SHARE, spareBeside(others))
                : Math.clamp(CALM_BELOW - others, BUSY_SHARE, CALM_SHARE);
        share = least + hurry * (URGENT_SHARE - least);
    }

    void adjustForLoading(long nowNanos, long cpuNanos) {
        share = spareBeside(measureOthers(nowNanos, cpuNanos));
    }

    private static double spareBeside(double others) {
        return Math.clamp(1 - HEADROOM * others, AWAITED_SHARE, 1);
    }

    /** Their share of the loop since the last call. */
    private double measureOthers(long nowNanos, long cpuNanos) {
        double others = (double) (cpuNanos - cpuNanosAtAdjusting - ownNanos) / Math.max(1, nowNanos - adjustedAtNanos);
        adjustedAtNanos = nowNanos;
        cpuNanosAtAdjusting = cpuNanos;
        ownNanos = 0;
        return others;
    }

    long stepNanos() {
        return Math.max(SHORTEST_STEP_NANOS, (long) (NANOS_PER_MILLI * share / (1 - share)));
    }

    /** Counts a step, and returns the whole milliseconds of rest that are due. */
    long worked(long nanos) {
        ownNanos += nanos;
        owedNanos += (long) (nanos * (1 - share) / share);
        long millis = owedNanos / NANOS_PER_MILLI;
        owedNanos %= NANOS_PER_MILLI;
        return Math.min(millis, REST_MILLIS_MAX);
    }
}
