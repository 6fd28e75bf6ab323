package io.idgraph.replication.checkpoint;

/**
 * How much of the loop a checkpoint takes. A large share lengthens every wait of a busy node, so it is small until the
 * log nears its limit.
 */
record CheckpointPace(double share) {
    /** The part of the log's limit from which checkpoints are due for its sake, and speed up. */
    static final double HURRIES_FROM = 0.75;

    private static final double LEAST_SHARE = 0.05;
    private static final double GREATEST_SHARE = 0.5;
    private static final long SHORTEST_STEP_NANOS = 250_000;
    private static final long SHORTEST_REST_NANOS = 1_000_000;

    /** @param fullness of the log, where 1 is its limit */
    static CheckpointPace at(double fullness) {
        double hurry = Math.clamp((fullness - HURRIES_FROM) / (1 - HURRIES_FROM), 0, 1);
        return new CheckpointPace(LEAST_SHARE + hurry * hurry * (GREATEST_SHARE - LEAST_SHARE));
    }

    long stepNanos() {
        return Math.max(SHORTEST_STEP_NANOS, (long) (SHORTEST_REST_NANOS * share / (1 - share)));
    }

    long restNanosAfter(long workedNanos) {
        return (long) (workedNanos * (1 - share) / share);
    }
}
