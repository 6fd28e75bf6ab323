package io.idgraph.platform;

/** Turns a rate of arrivals into a wait: none up to a calm rate, then more, evenly, up to four times that rate. */
public final class Ramp {
    private static final long WINDOW_MILLIS = 250;
    private static final int FULL_AT_TIMES_CALM = 4;

    private final Loop loop;
    private final long calmPerSecond;
    private long windowStart;
    private long arrivals;
    private long perSecond;

    public Ramp(Loop loop, long calmPerSecond) {
        this.loop = loop;
        this.calmPerSecond = calmPerSecond;
        windowStart = loop.millis();
    }

    public void count(int more) {
        arrivals += more;
    }

    /** Returns whether it was time for that. */
    public boolean measure() {
        long elapsed = loop.millis() - windowStart;
        if (elapsed < WINDOW_MILLIS) {
            return false;
        }
        perSecond = arrivals * 1000 / elapsed;
        windowStart += elapsed;
        arrivals = 0;
        return true;
    }

    /** At the rate that was last measured. */
    public long millisUpTo(long longest) {
        return Math.clamp(
                (perSecond - calmPerSecond) * longest / ((FULL_AT_TIMES_CALM - 1) * calmPerSecond), 0, longest);
    }
}
