package io.idgraph.replication.replica;

import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows a leader's writes down for a while, so that a voter that is far behind catches up. Every replica does the same
 * work, so under full load it never would. While another follower could take over, a voter that is much slower than the
 * writes is not waited for. Otherwise the writes go below its rate, since the group would stop with its leader.
 */
final class Pacer {
    private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);
    private static final long DELAY_MILLIS_MAX = 500;
    private static final long NEEDED_DELAY_MILLIS_MAX = 2_000;

    /** A voter that is this many times slower than the writes is stuck, and no pace would help it. */
    private static final int STUCK_FACTOR = 10;

    private static final long FAR_BEHIND_MILLIS = 8_000;
    private static final long CAUGHT_UP_MILLIS = 2_000;
    private static final long WATCH_MILLIS = 10_000;
    private static final long PACE_MILLIS = 30_000;
    private static final long REST_MILLIS = 600_000;
    private static final long MARK_MILLIS = 500;
    private static final int MARKS_MAX = 1024;

    /** When the log had first got so far, and how many bytes this leader had appended by then. */
    private record Mark(long millis, long bytes) {}

    /** The laggard and the log, as the watching or pacing began. It is needed if no follower is less far behind. */
    private record Start(Mark applied, Mark appended, boolean isNeeded) {}

    /** By the last index that each covers. */
    private final NavigableMap<Long, Mark> marks = new TreeMap<>();

    private final int group;
    private long bytes;
    private @Nullable Start start;
    private double bytesPerMilli;
    private double dueMillis;
    private long delayMillisMax;
    private long restUntilMillis = Long.MIN_VALUE;

    Pacer(int group) {
        this.group = group;
    }

    /** When a proposal that came at this time may be appended. */
    long dueMillis(long proposedMillis) {
        return isPacing() ? Math.min((long) dueMillis, proposedMillis + delayMillisMax) : proposedMillis;
    }

    void appended(long lastIndex, long added, long now) {
        bytes += added;
        Map.Entry<Long, Mark> newest = marks.lastEntry();
        boolean isRecent = newest != null && now - newest.getValue().millis() < MARK_MILLIS;
        long millis = isRecent ? marks.pollLastEntry().getValue().millis() : now;
        marks.put(lastIndex, new Mark(millis, bytes));
        if (marks.size() > MARKS_MAX) {
            marks.pollFirstEntry();
        }
        if (isPacing()) {
            dueMillis = now + added / bytesPerMilli;
        }
    }

    /** @param applied the indexes that the other voters have applied, of those that answer and have their state loaded */
    void heartbeat(LongSummaryStatistics applied, long now) {
        Mark best = applied.getCount() == 0 ? null : markIfBehind(applied.getMax(), now);
        Mark laggard = best != null ? best : markIfBehind(applied.getMin(), now);
        if (laggard == null || now < restUntilMillis) {
            reset();
            return;
        }
        var present = new Start(laggard, new Mark(now, bytes), best != null);
        if (start != null && start.isNeeded() != present.isNeeded()) {
            reset();
        }
        if (start == null) {
            start = present;
        } else if (now - start.appended().millis() >= (isPacing() ? PACE_MILLIS : WATCH_MILLIS)) {
            review(start, present);
        }
    }

    /** The next that a voter has to apply, or null if it is not far behind. */
    private @Nullable Mark markIfBehind(long appliedIndex, long now) {
        // Entries before the oldest mark were never weighed, so a voter that is racing through them would seem slow.
        Map.Entry<Long, Mark> next = marks.floorKey(appliedIndex) == null ? null : marks.higherEntry(appliedIndex);
        long lagMin = isPacing() ? CAUGHT_UP_MILLIS : FAR_BEHIND_MILLIS;
        return next == null || now - next.getValue().millis() < lagMin ? null : next.getValue();
    }

    private void review(Start then, Start now) {
        long millis = now.appended().millis() - then.appended().millis();
        long appended = now.appended().bytes() - then.appended().bytes();
        long applied = now.applied().bytes() - then.applied().bytes();
        start = now;
        if (isPacing()) {
            // If not, something else holds it back, such as a long queue in the network.
            boolean hasGained = 4 * applied >= 5 * appended;
            bytesPerMilli = hasGained && now.isNeeded() ? bytesPerMilli : 0;
            restUntilMillis = hasGained ? restUntilMillis : now.appended().millis() + REST_MILLIS;
        } else if (3 * applied > 2 * appended && 2 * applied < 3 * appended) {
            pace(appended / 2.0 / millis, DELAY_MILLIS_MAX);
        } else if (now.isNeeded() && applied < appended && STUCK_FACTOR * applied > appended) {
            pace(applied / 2.0 / millis, NEEDED_DELAY_MILLIS_MAX);
        }
    }

    private void pace(double rate, long delayMax) {
        LOG.info("Group {} slows its writes down, so that a replica can catch up", group);
        bytesPerMilli = rate;
        delayMillisMax = delayMax;
        dueMillis = 0;
    }

    private boolean isPacing() {
        return bytesPerMilli > 0;
    }

    private void reset() {
        start = null;
        bytesPerMilli = 0;
    }
}
