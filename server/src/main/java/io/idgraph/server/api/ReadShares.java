package io.idgraph.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Keeps each tenant's reads within its share. They take {@link Turns}, with lookups apart from all the rest, so that a
 * tenant's own mirror never delays them. A read that the answering node puts off is tried again for a while, and a
 * large answer is sent only if the tenant has room for it.
 */
final class ReadShares {
    /** About 10 ms of work. */
    private static final int LOOKUPS_MAX = 512;

    private static final int BODY_BYTES_PER_LOOKUP = 128;
    private static final int OTHER_READS_MAX = 8;
    private static final long PAUSE_MILLIS_MIN = 10;
    private static final long PAUSE_MILLIS_MAX = 300;

    private final Turns lookups = turns(LOOKUPS_MAX);
    private final Turns otherReads = turns(OTHER_READS_MAX);

    CompletableFuture<Response> lookup(Request request, String account, Supplier<CompletableFuture<Response>> read) {
        int weight = 1 + request.body().length() / BODY_BYTES_PER_LOOKUP;
        return ifRoom(request, inTurn(lookups, weight, request, account, read));
    }

    CompletableFuture<Response> read(Request request, String account, Supplier<CompletableFuture<Response>> read) {
        return ifRoom(request, step(request, account, read));
    }

    /** One of several steps of a read that waits in between. */
    <T> CompletableFuture<T> step(Request request, String account, Supplier<CompletableFuture<T>> read) {
        return inTurn(otherReads, 1, request, account, read);
    }

    /** The same answer, or a 429. */
    static CompletableFuture<Response> ifRoom(Request request, CompletableFuture<Response> answer) {
        if (answer.state() == Future.State.SUCCESS) {
            request.body().reserveFor(answer.resultNow());
            return answer;
        }
        return answer.thenApply(response -> {
            request.body().reserveFor(response);
            return response;
        });
    }

    private static <T> CompletableFuture<T> inTurn(
            Turns turns, int weight, Request request, String account, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<T> first = once(turns, weight, request, account, read);
        return first.state() == Future.State.SUCCESS
                ? first
                : persist(first, request, request.ageMillis(), () -> once(turns, weight, request, account, read));
    }

    private static <T> CompletableFuture<T> once(
            Turns turns, int weight, Request request, String account, Supplier<CompletableFuture<T>> read) {
        if (!turns.isFree(account)) {
            return request.onOwnThread(turns.await(account, weight))
                    .thenCompose(turn -> Futures.attempt(read).whenComplete((_, _) -> turns.end(turn)));
        }
        CompletableFuture<T> result = Futures.attempt(read);
        if (result.isDone()) {
            return result;
        }
        Turns.Turn turn = turns.begin(account, weight);
        return result.whenComplete((_, _) -> turns.end(turn));
    }

    private static <T> CompletableFuture<T> persist(
            CompletableFuture<T> last, Request request, long startMillis, Supplier<CompletableFuture<T>> again) {
        return last.exceptionallyCompose(thrown -> {
            long spent = request.ageMillis() - startMillis;
            if (!wasPutOff(thrown) || spent > Turns.WAIT_MILLIS_MAX) {
                return last;
            }
            long pause = Math.clamp(spent / 2, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
            return request.sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause))
                    .thenCompose(_ -> persist(again.get(), request, startMillis, again));
        });
    }

    private static boolean wasPutOff(Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        return cause instanceof ServiceException error && error.failure() == Failure.OVERLOADED;
    }

    private static Turns turns(int weightMax) {
        return new Turns(
                weightMax,
                () -> System.nanoTime() / 1_000_000,
                CompletableFuture.delayedExecutor(Turns.PERIOD_MILLIS, MILLISECONDS, Runnable::run));
    }
}
