package io.idgraph.replication.replica;

import org.jspecify.annotations.Nullable;

/** Tells a follower that will never catch up from one that only has far to go, as after a restart. */
final class LagWatch {
    private static final long WATCH_MILLIS = 60_000;

    /** Far behind is this part of what is committed during a watch, or about 8 seconds. */
    private static final int FAR_FRACTION = 8;

    /** A few entries say nothing of a follower's speed. */
    private static final int ENTRIES_MIN = 16;

    private record Sample(long millis, long commitIndex, long behind) {}

    private @Nullable Sample start;
    private boolean isLosingGround;

    /** Whether it has been far behind for a whole watch, and has gained nothing. */
    boolean isLosingGround() {
        return isLosingGround;
    }

    void observe(long commitIndex, long appliedIndex, long now) {
        var sample = new Sample(now, commitIndex, commitIndex - appliedIndex);
        if (start == null || sample.behind < Math.max(ENTRIES_MIN, start.behind / 2)) {
            start = sample;
            isLosingGround = false;
        } else if (now - start.millis >= WATCH_MILLIS) {
            isLosingGround =
                    sample.behind >= start.behind && start.behind > (commitIndex - start.commitIndex) / FAR_FRACTION;
            start = sample;
        }
    }

    void reset() {
        start = null;
        isLosingGround = false;
    }
}
