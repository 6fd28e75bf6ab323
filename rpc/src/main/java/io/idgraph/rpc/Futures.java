package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Small ways of joining futures, all on the loop. */
public final class Futures {
    private Futures() {}

    public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
        from.whenComplete((value, thrown) -> {
            if (thrown == null) {
                to.complete(value);
            } else {
                to.completeExceptionally(thrown);
            }
        });
    }

    public static CompletableFuture<Void> all(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }

    public static CompletableFuture<Void> sleep(Loop loop, long millis) {
        var over = new CompletableFuture<Void>();
        loop.schedule(millis, () -> over.complete(null));
        return over;
    }

    /** Starts the work, turning an exception thrown on the way into a failed future. */
    public static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> work) {
        try {
            return work.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
