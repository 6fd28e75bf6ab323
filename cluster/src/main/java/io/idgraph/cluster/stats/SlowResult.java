package io.idgraph.cluster.stats;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A result that can take longer than a call may. All who wait for it share one timer. */
final class SlowResult<T> {
    private static final long WAIT_MILLIS = 250;

    private final Loop loop;
    private final CompletableFuture<T> future = new CompletableFuture<>();
    private @Nullable CompletableFuture<Optional<T>> wait;

    SlowResult(Loop loop) {
        this.loop = loop;
    }

    CompletableFuture<T> future() {
        return future;
    }

    /** Empty if the caller must ask again. */
    CompletableFuture<Optional<T>> awaitBriefly() {
        if (wait == null || wait.isDone()) {
            var next = new CompletableFuture<Optional<T>>();
            Loop.Timer timer = loop.schedule(WAIT_MILLIS, () -> next.complete(Optional.empty()));
            Futures.whenDone(next, (_, _) -> timer.cancel());
            Futures.forward(future.thenApply(Optional::of), next);
            wait = next;
        }
        return wait;
    }
}
