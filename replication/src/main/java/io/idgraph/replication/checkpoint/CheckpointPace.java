package io.idgraph.replication.checkpoint;

/**
 * How much of the loop one checkpoint takes. A large share lengthens every wait of a busy node, so there it is small
 * until the log nears its limit. Elsewhere it pays to be done soon, since writes cost more meanwhile.
 */
final class CheckpointPace {
    /** The part of the log's limit from which checkpoints are due for its sake, and speed up. */
    static final double HURRIES_FROM = 0.75;

    private static final double BUSY_SHARE = 0.05;
    private static final double CALM_SHARE = 0.2;
    private static final double URGENT_SHARE = 0.5;

    /** Waits hardly grow while the loop is less busy than this. */
    private static final double CALM_BELOW = 0.55;

    private static final long SHORTEST_STEP_NANOS = 250_000;
    private static final long SHORTEST_REST_NANOS = 1_000_000;

    private double share = BUSY_SHARE;
    private long adjustedAtNanos;
    private long cpuNanosAtAdjusting;
    private long ownNanos;

    /**
     * @param fullness of the log, where 1 is its limit
     * @param cpuNanos what the loop has used so far
     */
    void adjust(double fullness, long nowNanos, long cpuNanos) {
        double others = (double) (cpuNanos - cpuNanosAtAdjusting - ownNanos) / Math.max(1, nowNanos - adjustedAtNanos);
        double least = Math.clamp(CALM_BELOW - others, BUSY_SHARE, CALM_SHARE);
        double hurry = Math.clamp((fullness - HURRIES_FROM) / (1 - HURRIES_FROM), 0, 1);
        share = least + hurry * hurry * (URGENT_SHARE - least);
        adjustedAtNanos = nowNanos;
        cpuNanosAtAdjusting = cpuNanos;
        ownNanos = 0;
    }

    long stepNanos() {
        return Math.max(SHORTEST_STEP_NANOS, (long) (SHORTEST_REST_NANOS * share / (1 - share)));
    }

    /** Counts a step, and returns the nanoseconds of rest that make up for it. */
    long worked(long nanos) {
        ownNanos += nanos;
        return (long) (nanos * (1 - share) / share);
    }
}
