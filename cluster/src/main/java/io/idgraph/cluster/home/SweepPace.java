package io.idgraph.cluster.home;

import io.idgraph.platform.Loop;
import java.util.concurrent.CompletableFuture;

/** Spaces the steps of all the sweeps that a node leads, which together remove at most 25,000 identifiers a second. */
final class SweepPace {
    private static final long MILLIS_PER_STEP = 5;
    private static final int FINDINGS_PER_MILLI = 25;

    private final Loop loop;
    private long freeAt;

    SweepPace(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<Void> nextTurn() {
        long waitMillis = Math.max(0, freeAt - loop.millis());
        freeAt = loop.millis() + waitMillis + MILLIS_PER_STEP;
        var turn = new CompletableFuture<Void>();
        loop.schedule(waitMillis, () -> turn.complete(null));
        return turn;
    }

    /** For identifiers to remove, and records to tidy. */
    void charge(int findings) {
        freeAt = Math.max(freeAt, loop.millis()) + findings / FINDINGS_PER_MILLI;
    }
}
