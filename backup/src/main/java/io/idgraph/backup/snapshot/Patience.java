package io.idgraph.backup.snapshot;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Repeats a step of a long job through the faults that pass by themselves, such as an election or a store's hiccup. */
public record Patience(Loop loop, long millis) {
    private static final long PAUSE_MILLIS = 200;

    public <T> CompletableFuture<T> with(Supplier<CompletableFuture<T>> step) {
        return until(loop.millis() + millis, step);
    }

    public static boolean mayPass(ServiceException error) {
        return switch (error.failure()) {
            case UNAVAILABLE, OVERLOADED, OVERTAKEN, HOME_MOVED -> true;
            default -> false;
        };
    }

    private <T> CompletableFuture<T> until(long deadline, Supplier<CompletableFuture<T>> step) {
        return Futures.attempt(step).exceptionallyCompose(thrown -> {
            ServiceException error = ServiceException.of(thrown);
            return mayPass(error) && loop.millis() < deadline
                    ? Futures.sleep(loop, PAUSE_MILLIS).thenCompose(_ -> until(deadline, step))
                    : CompletableFuture.failedFuture(error);
        });
    }
}
