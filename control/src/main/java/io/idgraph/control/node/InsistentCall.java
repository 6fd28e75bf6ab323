package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Repeats a call while earlier attempts still wait, since a lost message and a slow answer look alike. */
final class InsistentCall {
    private static final long REPEAT_MILLIS = 150;

    /** A node that is stopped refuses at once, and need not be waited for. */
    private static final int FAILURES_MAX = 4;

    private final Loop loop;
    private final LongFunction<CompletableFuture<?>> attemptWithin;
    private final long deadline;
    private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
    private int failures;

    InsistentCall(Loop loop, LongFunction<CompletableFuture<?>> attemptWithin, long deadline) {
        this.loop = loop;
        this.attemptWithin = attemptWithin;
        this.deadline = deadline;
    }

    /** Tells whether it was answered. */
    CompletableFuture<Boolean> start() {
        long left = deadline - loop.millis();
        if (left <= 0) {
            answered.complete(false);
        } else if (!answered.isDone()) {
            loop.schedule(Math.min(REPEAT_MILLIS, left), () -> Futures.detach(start()));
            Futures.whenDone(attemptWithin.apply(left), (_, thrown) -> {
                if (thrown == null || ++failures == FAILURES_MAX) {
                    answered.complete(thrown == null);
                }
            });
        }
        return answered;
    }
}
