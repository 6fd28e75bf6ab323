package io.idgraph.rpc;

import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Small ways of joining futures, all on the loop. The build forbids dropping a future, since its exception would go
 * with it: every chain ends in a caller, or in one of the {@code void} methods here.
 */
public final class Futures {
    private Futures() {}

    /** The callback gets the value and null, or null and the failure. Anything unexpected in either is reported. */
    @SuppressWarnings("NullAway") // As with whenComplete.
    public static <T> void whenDone(CompletableFuture<T> future, BiConsumer<? super T, ServiceException> callback) {
        InternalErrors.whenDone(
                future, (value, thrown) -> callback.accept(value, thrown == null ? null : ServiceException.of(thrown)));
    }

    /** The callback runs as a task of the executor, which decides what an exception in it means. */
    public static <T> void whenDone(
            CompletableFuture<T> future, Executor executor, BiConsumer<? super T, ServiceException> callback) {
        whenDone(future, (value, failure) -> executor.execute(() -> callback.accept(value, failure)));
    }

    /** For work whose expected failures need no answer. */
    public static <T> void onSuccess(CompletableFuture<T> future, Consumer<? super T> callback) {
        whenDone(future, (value, failure) -> {
            if (failure == null) {
                callback.accept(value);
            }
        });
    }

    /** For work that nobody waits for. */
    public static void detach(CompletableFuture<?> future) {
        if (future.state() != Future.State.SUCCESS) {
            onSuccess(future, _ -> {});
        }
    }

    /** For {@code exceptionally}: stands in for a failure, having reported it if it was unexpected. */
    public static <T> Function<Throwable, T> fallingBackTo(Supplier<T> fallback) {
        return thrown -> {
            ServiceException.of(thrown);
            return fallback.get();
        };
    }

    public static <T> void forward(CompletableFuture<T> from, CompletableFuture<T> to) {
        whenDone(from, (value, thrown) -> {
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
                whenDone(future, (_, _) -> awaitFrom(futures, next, ended));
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
