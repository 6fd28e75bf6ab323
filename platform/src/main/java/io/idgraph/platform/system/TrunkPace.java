package io.idgraph.platform.system;

import java.util.HashSet;
import java.util.Set;

/** Says how long a {@link Trunk} waits between two writes. Only traffic on many streams gains by that. */
final class TrunkPace {
    /** Packets cost a node by the number of its trunks, and a spread write waits for the gap about ten times. */
    private static final int TRUNKS_PER_GAP_MILLI = 2;

    private static final int GAP_MILLIS_MAX = 5;

    private static final long PERIOD_NANOS = 100_000_000;
    private static final int BUSY_STREAMS = 6;
    private static final int BUSY_PIECES = 20;

    private final Set<Integer> streams = new HashSet<>();
    private int pieces;
    private long periodBegan;
    private boolean isBusy;

    TrunkPace(long now) {
        periodBegan = now;
    }

    synchronized void count(int stream) {
        streams.add(stream);
        pieces++;
    }

    /** All of a node's busy trunks write at the same moments, so their thread wakes once. */
    synchronized long nanosUntilWrite(long now, int trunks) {
        if (now - periodBegan >= PERIOD_NANOS) {
            isBusy = streams.size() >= BUSY_STREAMS && pieces >= BUSY_PIECES;
            streams.clear();
            pieces = 0;
            periodBegan = now;
        }
        long gap = 1_000_000L * Math.clamp(trunks / TRUNKS_PER_GAP_MILLI, 1, GAP_MILLIS_MAX);
        return isBusy ? gap - Math.floorMod(now, gap) : 0;
    }
}
