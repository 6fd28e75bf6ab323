package io.idgraph.replication;

/** Moves counters past every value that lost entries may have used. */
public final class Counters {
    private static final long START_OF_2025_SECONDS = 1_735_689_600;
    private static final int SECONDS_MAX = 1 << 30;

    private Counters() {}

    /** The time that leaps go by. It is at most 2^30. */
    public static int secondsSince2025(long wallMillis) {
        return Math.clamp(wallMillis / 1000 - START_OF_2025_SECONDS, 0, SECONDS_MAX);
    }

    /**
     * One backup may be reopened many times, so the new value comes from the clock. A counter that got ahead of the clock
     * would repeat itself then, so the fixed step is only for a clock that is plainly wrong.
     *
     * @param byClock the time of the loss, at a rate that the counter never keeps up
     */
    public static long leap(long current, long byClock, long fixedStep) {
        return byClock > Math.max(current, fixedStep) ? byClock : current + fixedStep;
    }
}
