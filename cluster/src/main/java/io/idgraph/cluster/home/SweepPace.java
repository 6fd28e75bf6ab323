package io.idgraph.cluster.home;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/** Gives turns, in order of asking, to the searches of all tenants whose homes a node leads. */
public final class SweepPace {
    /** A step reads for about a millisecond. */
    private static final long MILLIS_PER_STEP = 10;

    private static final int REMOVALS_PER_MILLI = 25;

    private static final long MILLIS_PER_HURRIED_STEP = 1;

    private final Loop loop;
    private long freeAt = Long.MIN_VALUE;
    private long hurriedFreeAt = Long.MIN_VALUE;
    private long hurriedSteps;
    private long finished;
    private long named;

    SweepPace(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<Void> nextTurn() {
        long now = loop.millis();
        long startsAt = Math.max(freeAt, now);
        freeAt = startsAt + MILLIS_PER_STEP;
        return Futures.sleep(loop, startsAt - now);
    }

    /** For a sweep that lags behind its tenant's growth. That growth bounds its work, so the others lose no turn by it. */
    CompletableFuture<Void> nextHurriedTurn() {
        long now = loop.millis();
        long startsAt = Math.max(hurriedFreeAt, now);
        hurriedFreeAt = startsAt + MILLIS_PER_HURRIED_STEP;
        hurriedSteps++;
        return Futures.sleep(loop, startsAt - now);
    }

    void charge(int removals, boolean isHurried) {
        named += removals;
        if (!isHurried) {
            freeAt = Math.max(freeAt, loop.millis()) + removals / REMOVALS_PER_MILLI;
        }
    }

    void noteFinished() {
        finished++;
    }

    public long sweepsFinished() {
        return finished;
    }

    public long hurriedSteps() {
        return hurriedSteps;
    }

    public long identifiersNamed() {
        return named;
    }
}
