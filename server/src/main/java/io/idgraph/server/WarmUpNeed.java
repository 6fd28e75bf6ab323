package io.idgraph.server;

import java.util.ArrayDeque;

/**
 * Decides whether a starting node warms up before it takes leaderships and clients. That is so only while its shards are busy,
 * since cold code then cannot keep up, and only while the cluster can do without it. See journal/warm-rejoin.md.
 */
final class WarmUpNeed {
    /** About 35,000 events. */
    static final long BUSY_BYTES_PER_SECOND = 4 << 20;

    static final long WINDOW_MILLIS = 1_000;

    /** Catching up looks busy too, so the load has to outlast it. */
    static final long BUSY_AFTER_CATCHING_UP_MILLIS = 2 * WINDOW_MILLIS;

    /** A rollout waits for the node. */
    static final long HOLD_MILLIS_MAX = 120_000;

    enum Verdict {
        SERVE,
        WAIT,
        WARM_UP
    }

    /**
     * @param appliedBytes of all entries that its replicas have applied
     * @param canBeSpared whether it leads nothing, every node that shares a shard with it is up, and it has room to warm up
     */
    record Sight(long millis, long appliedBytes, boolean isCaughtUp, boolean canBeSpared) {}

    private final ArrayDeque<Sight> window = new ArrayDeque<>();
    private long heldMillis;
    private long busyAndCaughtUpMillis;
    private boolean hasBegun;

    /** Once it has said to warm up, it never says to wait. */
    Verdict judge(Sight now) {
        long passed = window.isEmpty() ? 0 : now.millis - window.getLast().millis;
        Sight oldest = slideTo(now);
        long millis = Math.max(now.millis - oldest.millis, WINDOW_MILLIS);
        boolean isBusy = (now.appliedBytes - oldest.appliedBytes) * 1_000 >= BUSY_BYTES_PER_SECOND * millis;
        busyAndCaughtUpMillis = isBusy && now.isCaughtUp ? busyAndCaughtUpMillis + passed : 0;
        // The warm-up itself may hold the replicas up.
        if (!now.canBeSpared || heldMillis >= HOLD_MILLIS_MAX || !(isBusy || hasBegun)) {
            return Verdict.SERVE;
        }
        heldMillis += passed;
        hasBegun |= busyAndCaughtUpMillis >= BUSY_AFTER_CATCHING_UP_MILLIS;
        return hasBegun ? Verdict.WARM_UP : Verdict.WAIT;
    }

    /** Gives the newest sight that is a window old, or else the first. */
    private Sight slideTo(Sight now) {
        window.add(now);
        Sight oldest = window.removeFirst();
        while (!window.isEmpty() && now.millis - window.getFirst().millis >= WINDOW_MILLIS) {
            oldest = window.removeFirst();
        }
        window.addFirst(oldest);
        return oldest;
    }
}
