package io.idgraph.platform.system;

import java.util.HashSet;
import java.util.Set;

/** Says how long a {@link Trunk} waits between two writes. Only traffic on many streams gains by that. */
final class TrunkPace {
    static final long GAP_NANOS = 5_000_000;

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
    synchronized long nanosUntilWrite(long now) {
        if (now - periodBegan >= PERIOD_NANOS) {
            isBusy = streams.size() >= BUSY_STREAMS && pieces >= BUSY_PIECES;
            streams.clear();
            pieces = 0;
            periodBegan = now;
        }
        return isBusy ? GAP_NANOS - Math.floorMod(now, GAP_NANOS) : 0;
    }
}
