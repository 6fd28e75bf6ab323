package io.idgraph.control.placement;

/** For how long a machine has lacked CPU. What is ten minutes old counts half. */
public final class StarvedTime {
    /** A little longer than the time between two reports of a loop. */
    private static final long REPORT_LASTS_MILLIS = 7_500;

    private static final double HALF_LIFE_MILLIS = 600_000;

    private long starvedUntil = Long.MIN_VALUE;
    private long countedAt;
    private double secondsWhenCounted;

    /** For a report that says that it is starved. */
    public void note(long now) {
        long until = now + REPORT_LASTS_MILLIS;
        raiseTo(seconds(now) + (until - Math.max(now, starvedUntil)) / 1e3, now);
        starvedUntil = until;
    }

    public double seconds(long now) {
        return secondsWhenCounted == 0 ? 0 : secondsWhenCounted * Math.pow(0.5, (now - countedAt) / HALF_LIFE_MILLIS);
    }

    void raiseTo(double seconds, long now) {
        secondsWhenCounted = Math.max(seconds, seconds(now));
        countedAt = now;
    }

    boolean isStarved(long now) {
        return now < starvedUntil;
    }
}
