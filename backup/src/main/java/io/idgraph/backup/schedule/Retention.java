package io.idgraph.backup.schedule;

import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import java.time.Duration;
import java.util.List;

/**
 * When a tenant needs a new snapshot, and which of its snapshots no restore needs.
 *
 * @param mayExpire false while the clocks disagree, or the archive's record of its extent is behind
 */
record Retention(long nowMillis, long keepMillis, boolean mayExpire) {
    static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** Ten minutes of replay, at less than half the rate measured. */
    private static final long EVENTS_BETWEEN_SNAPSHOTS_MAX = 30_000_000;

    private static final long PERIOD_MILLIS_MIN = 30_000;
    private static final long MARGIN_MILLIS_MAX = Duration.ofHours(1).toMillis();
    private static final long AHEAD_MILLIS_MAX = MARGIN_MILLIS_MAX / 2;

    /**
     * Even an idle tenant gets one a day: that replaces one which has rotted, and lets the shards' old logs go. One that is
     * dated in the future would not age, so it is replaced as soon as the tenant changes. One that repeats a date lets no
     * earlier one go, so it is replaced as soon as the time is known.
     */
    boolean isStale(List<SavedSnapshot> saved, long position) {
        SavedSnapshot newest = saved.getLast();
        long age = ageOf(newest.id());
        long events = position - newest.position();
        return newest.id().release() != SnapshotId.RELEASE
                || age > DAY_MILLIS
                || (mayExpire && age > 0 && repeatsDate(saved, saved.size() - 1))
                || events > EVENTS_BETWEEN_SNAPSHOTS_MAX
                || (events > 0 && (age > periodMillis() || (mayExpire && isAhead(newest))));
    }

    /** Between the snapshots of a tenant that changes. */
    long periodMillis() {
        return Math.clamp(keepMillis, PERIOD_MILLIS_MIN, DAY_MILLIS);
    }

    /** How many of these, oldest first, can go. The last from before the window stays, since a restore to its start needs it. */
    int expiredAmong(List<SavedSnapshot> saved) {
        int base = 0;
        for (int next = 1; mayExpire && next < saved.size(); next++) {
            if (repeatsDate(saved, next)) {
                continue;
            }
            if (!isReplaced(saved.get(next - 1), saved.get(next))) {
                break;
            }
            base = next;
        }
        return base;
    }

    /** Such a one was taken at an unknown time, perhaps inside the window. */
    private static boolean repeatsDate(List<SavedSnapshot> saved, int index) {
        return index > 0
                && saved.get(index).id().begunMillis()
                        == saved.get(index - 1).id().begunMillis();
    }

    /** Slow clocks may have dated the next one, which is in truth no older than this. */
    private boolean isReplaced(SavedSnapshot snapshot, SavedSnapshot next) {
        return ageOf(next.id()) > keepMillis && (ageOf(snapshot.id()) > keepMillis || isAhead(snapshot));
    }

    private boolean isAhead(SavedSnapshot snapshot) {
        return ageOf(snapshot.id()) < -AHEAD_MILLIS_MAX;
    }

    /** For parts without a manifest, which an earlier control leader may still be finishing. */
    boolean isAbandoned(SnapshotId unfinished) {
        return mayExpire && ageOf(unfinished) > DAY_MILLIS;
    }

    /** Whether a later snapshot would make this one expire, even if an earlier control leader finished it now. */
    boolean isOvertaken(SnapshotId unfinished, List<SavedSnapshot> saved) {
        return mayExpire
                && saved.stream()
                        .map(SavedSnapshot::id)
                        .anyMatch(later -> later.begunMillis() > unfinished.begunMillis() && ageOf(later) > keepMillis);
    }

    /** Slow clocks may have dated every finished snapshot before it, and an idle tenant would get no other for a day. */
    boolean needsOvertaking(SnapshotId unfinished, List<SavedSnapshot> saved) {
        return mayExpire
                && ageOf(unfinished) > periodMillis()
                && saved.stream().allMatch(snapshot -> snapshot.id().begunMillis() <= unfinished.begunMillis());
    }

    /** For a tenant that the cluster no longer has, and that may have lived on for a day after the snapshot. */
    boolean hasOutlived(SnapshotId snapshot) {
        return mayExpire && ageOf(snapshot) > keepMillis + DAY_MILLIS;
    }

    /** How much older than a snapshot the log objects must be that go, in case a clock dated them too early. */
    long marginMillis() {
        return Math.clamp(keepMillis, PERIOD_MILLIS_MIN, MARGIN_MILLIS_MAX);
    }

    private long ageOf(SnapshotId snapshot) {
        return nowMillis - snapshot.begunMillis();
    }
}
