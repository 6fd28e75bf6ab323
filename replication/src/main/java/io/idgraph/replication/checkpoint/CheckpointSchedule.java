package io.idgraph.replication.checkpoint;

/**
 * By when a checkpoint should be written, measured in the growth of the log. One that keeps to this takes an even share of
 * the loop, where one that hurried only near the log's limit would end with half of it.
 *
 * @param startFullness of the node's log as the checkpoint began, where 1 is its limit
 * @param partOfDue its part of all the checkpoints that must be written before that limit
 * @param ownLogMax how much its group logs between two checkpoints
 */
record CheckpointSchedule(long expectedBytes, double startFullness, double partOfDue, long ownLogMax) {
    /** The fullness from which checkpoints are due for the log's sake. */
    static final double DUE_FROM = 2.0 / 3;

    private static final double DONE_BY = 0.95;

    /** Until it is done, a restart replays the log since the one before. */
    private static final double PART_OF_INTERVAL = 0.5;

    /** At this part of its size behind, it goes as fast as it may. */
    private static final double LATENESS_MAX = 0.2;

    /** From 0, while it is on time, to 1. */
    double hurry(long writtenBytes, double fullness, long ownLogWeight) {
        if (startFullness >= DONE_BY) {
            return 1;
        }
        double ofNode = (fullness - startFullness) / (partOfDue * (DONE_BY - startFullness));
        double ofGroup = ownLogWeight / (PART_OF_INTERVAL * Math.max(1, ownLogMax));
        double done = Math.min(1, (writtenBytes + 1.0) / (expectedBytes + 1));
        return Math.clamp((Math.max(ofNode, ofGroup) - done) / LATENESS_MAX, 0, 1);
    }
}
