package io.idgraph.backup.schedule;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The archive may take a minute, and a call must be answered in seconds. */
final class Waits {
    private Waits() {}

    /** Empty if the work, which goes on, has not ended by the deadline. */
    static <T> CompletableFuture<Optional<T>> until(Loop loop, long deadline, CompletableFuture<T> work) {
        var result = new CompletableFuture<Optional<T>>();
        loop.schedule(Math.max(0, deadline - loop.millis()), () -> result.complete(Optional.empty()));
        Futures.forward(work.thenApply(Optional::of), result);
        return result;
    }
}
