package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a job on demand, one round at a time with a rest between, however many ask for it. */
final class PacedJob {
    private final Loop loop;
    private final LongSupplier restMillis;
    private final Supplier<CompletableFuture<?>> job;
    private @Nullable CompletableFuture<Boolean> next;
    private boolean busy;

    PacedJob(Loop loop, LongSupplier restMillis, Supplier<CompletableFuture<?>> job) {
        this.loop = loop;
        this.restMillis = restMillis;
        this.job = job;
    }

    /** Tells whether a round that began after this call succeeded. */
    CompletableFuture<Boolean> next() {
        CompletableFuture<Boolean> round = next == null ? new CompletableFuture<>() : next;
        next = round;
        if (!busy) {
            runWaitingRound();
        }
        return round;
    }

    private void runWaitingRound() {
        CompletableFuture<Boolean> round = next;
        next = null;
        busy = round != null;
        if (round != null) {
            Futures.whenDone(job.get(), (_, thrown) -> {
                loop.schedule(restMillis.getAsLong(), this::runWaitingRound);
                round.complete(thrown == null);
            });
        }
    }
}
