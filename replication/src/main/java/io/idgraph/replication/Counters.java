package io.idgraph.replication;

import java.util.random.RandomGenerator;

/** Moves counters past every value that lost entries may have used. */
public final class Counters {
    private static final long START_OF_2025_SECONDS = 1_735_689_600;
    private static final int SECONDS_MAX = 1 << 30;

    /** The most by which a leap passes one that is ahead of the clock. About 18 hours. */
    public static final int SECONDS_SPREAD = 1 << 16;

    private Counters() {}

    /** The time of a loss. A clock that was never set would give the same every time, so chance stands in for it. */
    public static int secondsOfLoss(long wallMillis, RandomGenerator random) {
        int seconds = secondsSince2025(wallMillis);
        return seconds > SECONDS_SPREAD ? seconds : SECONDS_SPREAD + random.nextInt(SECONDS_SPREAD);
    }

    /**
     * The seconds for a leap that must pass an earlier one, which a fast clock may have made. They follow the clock even
     * then, so that two restores of one backup do not leap to the same place.
     */
    public static long secondsPast(long earlier, long seconds) {
        return seconds > earlier ? seconds : earlier + 1 + seconds % SECONDS_SPREAD;
    }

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
