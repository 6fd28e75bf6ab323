package io.idgraph.replication.log;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Chains blocking disk calls and syncs, so that a failure of either kind ends up in one place. */
public final class IoSteps {
    private IoSteps() {}

    public interface Step<T> {
        CompletableFuture<T> run() throws IOException;
    }

    public static <T> CompletableFuture<T> start(Step<T> step) {
        try {
            return step.run();
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    public static CompletableFuture<Void> then(CompletableFuture<Void> first, Step<Void> next) {
        return first.thenCompose(done -> start(next));
    }

    public static String describe(@Nullable Throwable failure) {
        return String.valueOf(failure instanceof CompletionException ? failure.getCause() : failure);
    }
}
