package io.idgraph.cluster.home;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/** Gives turns, in order of asking, to the searches of all tenants whose homes a node leads. */
public final class SweepPace {
    /** A step reads for about a millisecond. */
    private static final long MILLIS_PER_STEP = 10;

    private static final int REMOVALS_PER_MILLI = 25;

    private final Loop loop;
    private long freeAt = Long.MIN_VALUE;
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

    void charge(int removals) {
        named += removals;
        freeAt = Math.max(freeAt, loop.millis()) + removals / REMOVALS_PER_MILLI;
    }

    void noteFinished() {
        finished++;
    }

    public long sweepsFinished() {
        return finished;
    }

    public long identifiersNamed() {
        return named;
    }
}
