package io.idgraph.cluster.shard;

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
    private final Set<Waiter> waiting = new LinkedHashSet<>();

    private boolean closedForGood;

    Waiters(Loop loop) {
        this.loop = loop;
    }

    /** Completes with whether the condition came true in time. */
    CompletableFuture<Boolean> until(BooleanSupplier condition, long timeoutMillis) {
        if (closedForGood) {
            return CompletableFuture.failedFuture(ServiceException.tryOtherNode());
        }
        if (condition.getAsBoolean()) {
            return CompletableFuture.completedFuture(true);
        }
        var waiter = new Waiter(condition, new CompletableFuture<>());
        waiting.add(waiter);
        Loop.Timer timeout = loop.schedule(timeoutMillis, () -> waiter.met().complete(false));
        Futures.whenDone(waiter.met(), (_, _) -> {
            timeout.cancel();
            waiting.remove(waiter);
        });
        return waiter.met();
    }

    void recheck() {
        if (waiting.isEmpty()) {
            return;
        }
        for (Waiter waiter : new ArrayList<>(waiting)) {
            if (waiter.condition().getAsBoolean()) {
                waiter.met().complete(true);
            }
        }
    }

    /** For a replica that is about to be emptied, and would then seem to show that it has no records. */
    void closeForGood() {
        closedForGood = true;
        close();
    }

    void close() {
        var closed = ServiceException.tryOtherNode();
        List.copyOf(waiting).forEach(waiter -> waiter.met().completeExceptionally(closed));
    }

    private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> met) {}
}
