package io.idgraph.rpc;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Does something for each of many items, a few at a time. It begins no more once one has failed. */
public final class Sweep<T> {
    private static final int AT_ONCE = 4;

    private final Iterator<T> items;
    private final Function<T, CompletableFuture<?>> step;
    private final int atOnce;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private int running;
    private boolean isStarting;

    private Sweep(Collection<T> items, int atOnce, Function<T, CompletableFuture<?>> step) {
        this.items = List.copyOf(items).iterator();
        this.atOnce = atOnce;
        this.step = step;
    }

    public static <T> CompletableFuture<Void> over(Collection<T> items, Function<T, CompletableFuture<?>> step) {
        return over(items, AT_ONCE, step);
    }

    public static <T> CompletableFuture<Void> over(
            Collection<T> items, int atOnce, Function<T, CompletableFuture<?>> step) {
        var sweep = new Sweep<>(items, atOnce, step);
        sweep.advance();
        return sweep.done;
    }

    /** Steps that end at once must not deepen the stack. */
    private void advance() {
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (!done.isDone() && running < atOnce && items.hasNext()) {
            running++;
            T item = items.next();
            Futures.whenDone(Futures.attempt(() -> step.apply(item).thenApply(_ -> item)), (_, failure) -> {
                running--;
                if (failure != null) {
                    done.completeExceptionally(failure);
                }
                advance();
            });
        }
        isStarting = false;
        if (running == 0) {
            done.complete(null);
        }
    }
}
