package io.idgraph.platform.system;

/**
 * Decides whether a loop spaces the polls of its sockets. Waking up with cold caches costs more than a lookup does, so
 * lookups that come steadily are left to gather.
 *
 * <p>That would throttle clients who send their next lookup only once they have an answer. They show themselves by
 * slowing down, so the pace is dropped whenever the rate falls below what it was without.
 */
final class PollPace {
    static final long WINDOW_NANOS = 250_000_000;

    private static final int LOOKUPS_PER_POLL_MIN = 2;
    /** A loop whose polls find this many by themselves has nothing to gain. */
    private static final int LOOKUPS_PER_FREE_POLL_MAX = 8;

    /** A lookup that needs other nodes would wait again for each message. */
    private static final double SHARE_NEEDING_OTHERS_MAX = 0.05;

    private static final double SHARE_OF_FREE_RATE_MIN = 0.75;

    /** Then the rate is measured afresh, since other clients may have come. */
    private static final int PACED_WINDOWS_MAX = 40;

    private static final int REST_WINDOWS_MIN = 4;
    private static final int REST_WINDOWS_MAX = 256;

    private final long intervalNanos;
    private long windowStart;
    private long lookups;
    private long lookupsNeedingOthers;
    private long polls;
    private double freeRate;
    private int pacedWindowsLeft;
    private int restWindowsLeft;
    private int nextRestWindows = REST_WINDOWS_MIN;

    PollPace(long intervalNanos, long now) {
        this.intervalNanos = intervalNanos;
        windowStart = now;
    }

    void countLookup(boolean wasAnsweredAtOnce) {
        lookups++;
        lookupsNeedingOthers += wasAnsweredAtOnce ? 0 : 1;
    }

    /** Call before each poll. Gives the least time since the last, which is 0 while there is no pace. */
    long intervalAt(long now) {
        polls++;
        if (now - windowStart >= WINDOW_NANOS) {
            endWindow((double) lookups / (now - windowStart));
            windowStart = now;
            lookups = 0;
            lookupsNeedingOthers = 0;
            polls = 0;
        }
        return pacedWindowsLeft > 0 ? intervalNanos : 0;
    }

    private void endWindow(double rate) {
        if (lookupsNeedingOthers > SHARE_NEEDING_OTHERS_MAX * lookups) {
            pacedWindowsLeft = 0;
        } else if (pacedWindowsLeft > 0) {
            judgePace(rate);
        } else if (restWindowsLeft > 0) {
            restWindowsLeft--;
        } else if (rate * intervalNanos >= LOOKUPS_PER_POLL_MIN && lookups < polls * LOOKUPS_PER_FREE_POLL_MAX) {
            freeRate = rate;
            pacedWindowsLeft = PACED_WINDOWS_MAX;
        }
    }

    private void judgePace(double rate) {
        if (rate < SHARE_OF_FREE_RATE_MIN * freeRate) {
            pacedWindowsLeft = 0;
            restWindowsLeft = nextRestWindows;
            nextRestWindows = Math.min(2 * nextRestWindows, REST_WINDOWS_MAX);
        } else if (--pacedWindowsLeft <= PACED_WINDOWS_MAX - REST_WINDOWS_MIN) {
            nextRestWindows = REST_WINDOWS_MIN;
        }
    }
}
