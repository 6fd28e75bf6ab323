package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    /** Completes once all have ended, in whatever way. It waits for one at a time, and so adds no object for each. */
    public static CompletableFuture<Void> allEnded(List<? extends @Nullable CompletableFuture<?>> futures) {
        var ended = new CompletableFuture<Void>();
        awaitFrom(futures, futures.size() - 1, ended);
        return ended;
    }

    /** Backwards, since they mostly end in order. */
    private static void awaitFrom(
            List<? extends @Nullable CompletableFuture<?>> futures, int last, CompletableFuture<Void> ended) {
        for (int i = last; i >= 0; i--) {
            CompletableFuture<?> future = futures.get(i);
            if (future != null && !future.isDone()) {
                int next = i - 1;
                var _ = future.whenComplete((_, _) -> awaitFrom(futures, next, ended));
                return;
            }
        }
        ended.complete(null);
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
