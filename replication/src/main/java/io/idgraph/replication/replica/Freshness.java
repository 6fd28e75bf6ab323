package io.idgraph.replication.replica;

import io.idgraph.platform.Loop;
import io.idgraph.replication.model.Message.Stamp;
import java.util.ArrayDeque;

/**
 * Bounds how stale a replica is, using only its own clock. It hands out a stamp; a leader that proves itself after
 * receiving the stamp returns it with its commit index; so nothing later was committed when the stamp was made.
 */
final class Freshness {
    private static final int PENDING_MAX = 64;

    private record Bound(long millis, long index) {}

    private final Loop loop;
    private final long clockId;
    private final ArrayDeque<Bound> pending = new ArrayDeque<>();
    private long newestMillis = Long.MIN_VALUE;
    private long freshAtMillis = Long.MIN_VALUE;

    Freshness(Loop loop) {
        this.loop = loop;
        this.clockId = loop.random().nextLong() | 1;
    }

    Stamp stamp() {
        return new Stamp(clockId, loop.millis());
    }

    void learn(Stamp at, long commitIndex, long appliedIndex) {
        if (at.clockId() == clockId && at.millis() > newestMillis) {
            // A new leader's bound is its last index, which its successor may cut off and an idle group never reach.
            pending.removeIf(older -> older.index() > commitIndex);
            if (pending.size() < PENDING_MAX) {
                newestMillis = at.millis();
                pending.add(new Bound(at.millis(), commitIndex));
            }
        }
        applied(appliedIndex);
    }

    void applied(long index) {
        while (!pending.isEmpty() && pending.getFirst().index() <= index) {
            freshAtMillis = pending.removeFirst().millis();
        }
    }

    void forget() {
        freshAtMillis = Long.MIN_VALUE;
    }

    long stalenessMillis() {
        return freshAtMillis == Long.MIN_VALUE ? Long.MAX_VALUE : loop.millis() - freshAtMillis + 1;
    }
}
