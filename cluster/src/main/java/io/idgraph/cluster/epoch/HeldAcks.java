package io.idgraph.cluster.epoch;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Holds an overloaded tenant's acknowledgments back until every slice has their epoch. A client that reads its write back passes
 * that position on, as {@code as_of}, and all of the tenant's lookups would then wait for the delivery. The writes wait at the
 * door anyway. See journal/storms-of-calls.md.
 */
final class HeldAcks {
    /** Both a commit and a delivery must take this long. A slow slice alone should not delay the writes. */
    private static final long OVERLOADED_FROM_MILLIS = 100;

    private static final long HELD_MILLIS_MAX = 1_000;

    private final Loop loop;
    private final StageTime commits;
    private final StageTime deliveries = new StageTime();
    private final Deque<Held> held = new ArrayDeque<>(0);

    private record Held(long epoch, CompletableFuture<Void> released) {}

    HeldAcks(Loop loop, StageTime commits) {
        this.loop = loop;
        this.commits = commits;
    }

    /** For a write whose last epoch has just run. */
    <T> CompletableFuture<T> pass(T result, long epoch, TimeLimit limit) {
        if (Math.min(commits.meanMillis(), deliveries.meanMillis()) < OVERLOADED_FROM_MILLIS) {
            return CompletableFuture.completedFuture(result);
        }
        while (!held.isEmpty() && held.getFirst().released().isDone()) {
            held.removeFirst();
        }
        var released = new CompletableFuture<Void>();
        held.add(new Held(epoch, released));
        Loop.Timer timeUp =
                loop.schedule(Math.min(HELD_MILLIS_MAX, limit.millisAwaited() / 2), () -> released.complete(null));
        Futures.whenDone(released, (_, _) -> timeUp.cancel());
        return released.thenApply(_ -> result);
    }

    void delivered(long epoch, long tookMillis) {
        deliveries.took(tookMillis);
        while (!held.isEmpty() && held.getFirst().epoch() <= epoch) {
            held.removeFirst().released().complete(null);
        }
    }
}
