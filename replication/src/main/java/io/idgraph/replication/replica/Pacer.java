package io.idgraph.replication.replica;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows a leader's writes down, so that a replica that is far behind catches up. Every replica does the same work, so
 * under full load it never would. For one that the group needs, the writes go to a third of its rate. Any other is waited
 * for only briefly, and only if it nearly keeps pace.
 */
final class Pacer {
    private static final Logger LOG = LoggerFactory.getLogger(Pacer.class);
    private static final long DELAY_MILLIS_MAX = 500;
    private static final long NEEDED_DELAY_MILLIS_MAX = 2_000;

    /** Writes that are ahead of the pace are owed for, up to this long. */
    private static final long DEBT_MILLIS_MAX = 10_000;

    /** A replica that is this many times slower than the writes is stuck, and no pace would help it. */
    private static final int STUCK_FACTOR = 10;

    /** A replica that is needed gets to go this many times as fast as the writes. */
    private static final int GAIN = 3;

    /** A copy's rate shows soon, and all that is written meanwhile must be replayed. */
    private static final long COPY_WATCH_MILLIS = 3_000;

    private static final long FAR_BEHIND_MILLIS = 8_000;
    private static final long CAUGHT_UP_MILLIS = 2_000;
    private static final long WATCH_MILLIS = 10_000;
    private static final long PACE_MILLIS = 30_000;
    private static final long REST_MILLIS = 600_000;

    /** What a laggard is busy with. Its progress is compared only within one stage. */
    enum Stage {
        RECEIVING,
        APPLYING
    }

    /**
     * One that is behind.
     *
     * @param isNeeded false if the group can do without it
     * @param index the last entry that it has received or applied
     */
    record Laggard(String node, Stage stage, boolean isNeeded, long index, long fetchedBytes) {}

    private record Sample(Laggard laggard, long doneBytes, long appendedBytes, long millis) {}

    private final int group;
    private final LogMarks marks;
    private @Nullable Sample start;
    private double bytesPerMilli;
    private double unpacedBytesPerMilli;
    private double neededBytesPerMilli;
    private long resumesUntilMillis = Long.MIN_VALUE;
    private double stuckMillis;
    private double dueMillis;
    private long delayMillisMax;
    private long restUntilMillis = Long.MIN_VALUE;

    Pacer(int group, LogMarks marks) {
        this.group = group;
        this.marks = marks;
    }

    /** When a proposal that came at this time may be appended. */
    long dueMillis(long proposedMillis) {
        return isPacing() ? Math.min((long) dueMillis, proposedMillis + delayMillisMax) : proposedMillis;
    }

    long debtMillis(long now) {
        return isPacing() ? Math.max(1, (long) dueMillis - now) : 0;
    }

    void appended(long lastIndex, long added, long now) {
        marks.appended(lastIndex, added, now);
        if (isPacing()) {
            dueMillis = Math.min(
                    Math.max(dueMillis, (double) now) + added / bytesPerMilli, (double) (now + DEBT_MILLIS_MAX));
        }
    }

    boolean isFarBehind(long index, long now) {
        return marks.isKnownToLag(index, now - (isPacing() ? CAUGHT_UP_MILLIS : FAR_BEHIND_MILLIS));
    }

    boolean isFarBehind(Laggard laggard, long now) {
        return laggard.stage() == Stage.RECEIVING
                ? marks.isKnownToLag(laggard.index(), now - CAUGHT_UP_MILLIS)
                : isFarBehind(laggard.index(), now);
    }

    /** @param laggard one that is far behind */
    void heartbeat(@Nullable Laggard laggard, long now) {
        if (laggard == null || (!laggard.isNeeded() && now < restUntilMillis)) {
            start = null;
            bytesPerMilli = 0;
            return;
        }
        long doneBytes = laggard.fetchedBytes() + marks.bytesThrough(laggard.index());
        var present = new Sample(laggard, doneBytes, marks.bytes(), now);
        if (start == null || start.laggard().isNeeded() != laggard.isNeeded()) {
            start = present;
            // A short silence must not cost another watch at full speed, which could undo all that was gained.
            bytesPerMilli = laggard.isNeeded() && now < resumesUntilMillis ? neededBytesPerMilli : 0;
        } else if (start.laggard().stage() != laggard.stage()
                || !start.laggard().node().equals(laggard.node())) {
            start = present;
        } else if (now - start.millis() >= millisBetweenReviews(laggard)) {
            review(start, present);
        }
        if (laggard.isNeeded()) {
            neededBytesPerMilli = bytesPerMilli;
            resumesUntilMillis = now + PACE_MILLIS;
        }
    }

    private long millisBetweenReviews(Laggard laggard) {
        if (!laggard.isNeeded()) {
            return isPacing() ? PACE_MILLIS : WATCH_MILLIS;
        }
        return laggard.stage() == Stage.RECEIVING ? COPY_WATCH_MILLIS : WATCH_MILLIS;
    }

    private void review(Sample then, Sample now) {
        double millis = (double) (now.millis() - then.millis());
        double appended = (now.appendedBytes() - then.appendedBytes()) / millis;
        double done = (now.doneBytes() - then.doneBytes()) / millis;
        boolean isNeeded = now.laggard().isNeeded();
        start = now;
        if (isPacing() && isNeeded) {
            if (STUCK_FACTOR * done > unpacedBytesPerMilli) {
                bytesPerMilli = done / GAIN;
                stuckMillis = 0;
            } else {
                // It may only be syncing or loading its checkpoint.
                stuckMillis += millis;
                bytesPerMilli = stuckMillis >= 2 * WATCH_MILLIS ? 0 : bytesPerMilli;
            }
            delayMillisMax = 2 * done < 3 * appended ? NEEDED_DELAY_MILLIS_MAX : delayMillisMax;
        } else if (isPacing()) {
            bytesPerMilli = 0;
            // If it gained nothing, something else holds it back, such as a long queue in the network.
            restUntilMillis = 4 * done >= 5 * appended ? restUntilMillis : now.millis() + REST_MILLIS;
        } else if (3 * done > 2 * appended && 2 * done < 3 * appended) {
            pace(appended, appended / 2);
        } else if (isNeeded && done < appended && STUCK_FACTOR * done > appended) {
            pace(appended, done / GAIN);
        }
    }

    private void pace(double unpacedRate, double rate) {
        LOG.info("Group {} slows its writes down, so that a replica can catch up", group);
        unpacedBytesPerMilli = unpacedRate;
        bytesPerMilli = rate;
        delayMillisMax = DELAY_MILLIS_MAX;
        dueMillis = 0;
        stuckMillis = 0;
    }

    private boolean isPacing() {
        return bytesPerMilli > 0;
    }
}
