package io.idgraph.replication;

/** Moves counters past every value that lost entries may have used. */
public final class Counters {
    private Counters() {}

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
