package io.idgraph.server.api;

import io.idgraph.rpc.Futures;
import io.idgraph.server.http.FairQueue;
import io.idgraph.server.http.HttpError;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Parses large bodies on a thread of their own, with tenants taking turns. One that is full of national phone numbers
 * can take a second, and an HTTP thread has everybody's requests to serve. The bodies that wait are within the memory
 * budget of requests.
 */
final class LongParses {
    private static final int LONG_BODY_BYTES = 256 << 10;
    private static final long IDLE_SECONDS = 60;

    private final long waitNanosMax;
    private final Executor thread = new ThreadPoolExecutor(
            0,
            1,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("parser").daemon().factory());
    private final Queue<Runnable> arrivals = new ConcurrentLinkedQueue<>();
    private final FairQueue queue = new FairQueue(System::nanoTime, thread);

    LongParses() {
        this(FairQueue.WAIT_MILLIS_MAX);
    }

    LongParses(long waitMillisMax) {
        this.waitNanosMax = TimeUnit.MILLISECONDS.toNanos(waitMillisMax);
    }

    /** Completes on the request's thread, which also parses a short body. */
    <T> CompletableFuture<T> parse(Call call, int bodyBytes, Supplier<T> parser) {
        return bodyBytes < LONG_BODY_BYTES
                ? Futures.attempt(() -> CompletableFuture.completedFuture(parser.get()))
                : call.request().onOwnThread(run(call.line(), parser));
    }

    /** Completes on the parser's thread. A body that has waited too long is refused with 429. */
    <T> CompletableFuture<T> run(String tenant, Supplier<T> parse) {
        long queuedAt = System.nanoTime();
        return CompletableFuture.supplyAsync(
                () -> {
                    if (System.nanoTime() - queuedAt > waitNanosMax) {
                        throw HttpError.overloaded(
                                "too many large requests are waiting; nothing in this one was saved");
                    }
                    return parse.get();
                },
                task -> {
                    arrivals.add(() -> queue.add(tenant, () -> {
                        task.run();
                        takeArrivals();
                    }));
                    thread.execute(this::takeArrivals);
                });
    }

    /** Those that came during a parse must be in line when it ends, or its tenant would not be charged for it. */
    private void takeArrivals() {
        for (Runnable arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
            arrival.run();
        }
    }
}
