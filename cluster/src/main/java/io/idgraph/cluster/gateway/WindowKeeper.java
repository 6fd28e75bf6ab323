package io.idgraph.cluster.gateway;

import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Comes by each tenant that is being looked up every few seconds, a few at a time. Lookups off the loop can change nothing,
 * so this is what keeps their windows fresh and reports their number.
 */
final class WindowKeeper {
    private static final long ROUND_MILLIS = 2_500;
    private static final int VISITS_PER_TURN = 48;

    private final Loop loop;
    private final Queue<BooleanSupplier> visits = new ArrayDeque<>();
    private boolean isDue;

    WindowKeeper(Loop loop) {
        this.loop = loop;
    }

    /** Repeats the visit until it returns false. */
    void add(BooleanSupplier visit) {
        visits.add(visit);
        scheduleTurn();
    }

    private void takeTurn() {
        for (int left = Math.min(VISITS_PER_TURN, visits.size()); left > 0; left--) {
            BooleanSupplier visit = visits.remove();
            if (visit.getAsBoolean()) {
                visits.add(visit);
            }
        }
        isDue = false;
        scheduleTurn();
    }

    private void scheduleTurn() {
        if (!isDue && !visits.isEmpty()) {
            isDue = true;
            loop.schedule(Math.ceilDiv(ROUND_MILLIS, Math.ceilDiv(visits.size(), VISITS_PER_TURN)), this::takeTurn);
        }
    }
}
