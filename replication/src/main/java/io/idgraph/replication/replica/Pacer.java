package io.idgraph.replication.replica;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halves a leader's rate of writes for a while, if a voter is far behind and applies them about as fast as they come.
 * Every replica does the same work, so under full load that one would never catch up. A voter that is much slower than
 * the writes is not waited for, and no proposal waits long.
 */
final class Pacer {
    private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);
    private static final long DELAY_MILLIS_MAX = 500;
    private static final long FAR_BEHIND_MILLIS = 8_000;
    private static final long CAUGHT_UP_MILLIS = 2_000;
    private static final long WATCH_MILLIS = 10_000;
    private static final long PACE_MILLIS = 30_000;
    private static final long REST_MILLIS = 600_000;
    private static final long MARK_MILLIS = 500;
    private static final int MARKS_MAX = 1024;

    /** When the log had first got so far, and how many bytes this leader had appended by then. */
    private record Mark(long millis, long bytes) {}

    /** The laggard and the log, as the watching or pacing began. */
    private record Start(Mark applied, Mark appended) {}

    /** By the last index that each covers. */
    private final NavigableMap<Long, Mark> marks = new TreeMap<>();

    private final int group;
    private long bytes;
    private @Nullable Start start;
    private double bytesPerMilli;
    private double dueMillis;
    private long restUntilMillis = Long.MIN_VALUE;

    Pacer(int group) {
        this.group = group;
    }

    /** When a proposal that came at this time may be appended. */
    long dueMillis(long proposedMillis) {
        return isPacing() ? Math.min((long) dueMillis, proposedMillis + DELAY_MILLIS_MAX) : proposedMillis;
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

    /** @param slowestApplied the least that a voter has applied, of those that answer and have their state loaded */
    void heartbeat(OptionalLong slowestApplied, long now) {
        // Entries before the oldest mark were never weighed, so a voter that is racing through them would seem slow.
        boolean isWeighed = slowestApplied.isPresent() && marks.floorKey(slowestApplied.getAsLong()) != null;
        Map.Entry<Long, Mark> next = isWeighed ? marks.higherEntry(slowestApplied.getAsLong()) : null;
        long lag = next == null ? 0 : now - next.getValue().millis();
        if (next == null || lag < (isPacing() ? CAUGHT_UP_MILLIS : FAR_BEHIND_MILLIS) || now < restUntilMillis) {
            reset();
            return;
        }
        var present = new Start(next.getValue(), new Mark(now, bytes));
        if (start == null) {
            start = present;
        } else if (now - start.appended().millis() >= (isPacing() ? PACE_MILLIS : WATCH_MILLIS)) {
            review(start, present);
        }
    }

    private void review(Start then, Start now) {
        long millis = now.appended().millis() - then.appended().millis();
        long appended = now.appended().bytes() - then.appended().bytes();
        long applied = now.applied().bytes() - then.applied().bytes();
        start = now;
        if (isPacing()) {
            bytesPerMilli = 0;
            // Something else holds it back, such as a long queue in the network.
            if (4 * applied < 5 * appended) {
                restUntilMillis = now.appended().millis() + REST_MILLIS;
            }
        } else if (3 * applied > 2 * appended && 2 * applied < 3 * appended) {
            LOG.info("Group {} slows its writes down, so that a replica can catch up", group);
            bytesPerMilli = appended / 2.0 / millis;
            dueMillis = 0;
        }
    }

    private boolean isPacing() {
        return bytesPerMilli > 0;
    }

    private void reset() {
        start = null;
        bytesPerMilli = 0;
    }
}
