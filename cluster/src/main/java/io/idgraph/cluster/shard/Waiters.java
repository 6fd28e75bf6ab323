package io.idgraph.cluster.shard;

import io.idgraph.graph.table.Prefetch;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Calls that wait for a replica to get further. A future completes while its condition still holds. */
final class Waiters {
    private final Loop loop;

    /** An idle tenant has no set of its own. */
    private Set<Waiter> waiting = Set.of();

    /** Asked after every batch, and two cache misses away in the set. */
    private boolean isEmpty = true;

    Waiters(Loop loop) {
        this.loop = loop;
    }

    /** Completes with whether the condition came true in time. */
    CompletableFuture<Boolean> until(BooleanSupplier condition, long timeoutMillis) {
        if (condition.getAsBoolean()) {
            return CompletableFuture.completedFuture(true);
        }
        var waiter = new Waiter(condition, new CompletableFuture<>());
        waiting = isEmpty ? new LinkedHashSet<>() : waiting;
        waiting.add(waiter);
        isEmpty = false;
        Loop.Timer timeout = loop.schedule(timeoutMillis, () -> waiter.met().complete(false));
        Futures.whenDone(waiter.met(), (_, _) -> {
            timeout.cancel();
            waiting.remove(waiter);
            isEmpty = waiting.isEmpty();
            waiting = isEmpty ? Set.of() : waiting;
        });
        return waiter.met();
    }

    int prefetch() {
        return Prefetch.of(waiting) + (isEmpty ? 0 : 1);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    int size() {
        return waiting.size();
    }

    void recheck() {
        if (isEmpty) {
            return;
        }
        for (Waiter waiter : new ArrayList<>(waiting)) {
            if (waiter.condition().getAsBoolean()) {
                waiter.met().complete(true);
            }
        }
    }

    void close() {
        var closed = ServiceException.tryOtherNode();
        List.copyOf(waiting).forEach(waiter -> waiter.met().completeExceptionally(closed));
    }

    private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> met) {}
}
