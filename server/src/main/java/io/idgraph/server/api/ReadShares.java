package io.idgraph.server.api;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.FairQueue;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Keeps each tenant's reads within its share. They take {@link AdmissionQueue}, with lookups apart from all the rest, so that a
 * tenant's own mirror never delays them. A read that the answering node puts off is tried again for a while, and a
 * large answer is sent only if the tenant has room for it.
 */
final class ReadShares {
    /** About 10 ms of work. */
    private static final int LOOKUPS_MAX = 512;

    private static final int BODY_BYTES_PER_LOOKUP = 128;
    private static final int OTHER_READS_MAX = 8;
    private static final long COUNTS_FOR_MILLIS = 100;
    private static final long PAUSE_MILLIS_MIN = 10;
    private static final long PAUSE_MILLIS_MAX = 300;

    private final AdmissionQueue lookups = turns(LOOKUPS_MAX);
    private final AdmissionQueue otherReads = turns(OTHER_READS_MAX);

    CompletableFuture<Response> lookup(Call call, Supplier<CompletableFuture<Response>> read) {
        int weight = 1 + call.request().body().length() / BODY_BYTES_PER_LOOKUP;
        return ifRoom(call.request(), inTurn(lookups, weight, call, read));
    }

    CompletableFuture<Response> read(Call call, Supplier<CompletableFuture<Response>> read) {
        return ifRoom(call.request(), step(call, read));
    }

    /** One of several steps of a read that waits in between. */
    <T> CompletableFuture<T> step(Call call, Supplier<CompletableFuture<T>> read) {
        return inTurn(otherReads, 1, call, read);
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

    /** Asks again for a while, if the answering node puts the read off. */
    static <T> CompletableFuture<T> persistently(Call call, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<T> first = read.get();
        return first.state() == Future.State.SUCCESS
                ? first
                : persist(first, call, call.request().ageMillis(), read);
    }

    private static <T> CompletableFuture<T> inTurn(
            AdmissionQueue turns, int weight, Call call, Supplier<CompletableFuture<T>> read) {
        return persistently(call, () -> once(turns, weight, call, read));
    }

    private static <T> CompletableFuture<T> once(
            AdmissionQueue turns, int weight, Call call, Supplier<CompletableFuture<T>> read) {
        if (!turns.isFree(call.account())) {
            return awaitTurn(turns, weight, call)
                    .thenCompose(turn -> Futures.attempt(read).whenComplete((_, _) -> turns.end(turn)));
        }
        CompletableFuture<T> result = Futures.attempt(read);
        if (result.isDone()) {
            return result;
        }
        AdmissionQueue.Turn turn = turns.begin(call.account(), weight);
        return result.whenComplete((_, _) -> turns.end(turn));
    }

    private static CompletableFuture<AdmissionQueue.Turn> awaitTurn(AdmissionQueue turns, int weight, Call call) {
        long limitMillis = limitMillis(call);
        CompletableFuture<AdmissionQueue.Turn> granted = turns.await(call.account(), weight, FairQueue.WAIT_MILLIS_MAX);
        CompletableFuture<AdmissionQueue.Turn> own = call.request().onOwnThread(granted);
        return limitMillis == Long.MAX_VALUE
                ? own
                : call.request().within(limitMillis, own).whenComplete((_, late) -> {
                    if (late != null) {
                        var _ = granted.thenAccept(turns::end);
                    }
                });
    }

    private static <T> CompletableFuture<T> persist(
            CompletableFuture<T> last, Call call, long startMillis, Supplier<CompletableFuture<T>> again) {
        return last.exceptionallyCompose(thrown -> {
            long age = call.request().ageMillis();
            long pause = Math.clamp((age - startMillis) / 2, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
            if (!wasPutOff(thrown)
                    || age - startMillis > FairQueue.WAIT_MILLIS_MAX
                    || age + pause > limitMillis(call)) {
                return last;
            }
            return call.request()
                    .sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause))
                    .thenCompose(_ -> persist(again.get(), call, startMillis, again));
        });
    }

    /** Without a {@code timeout} the waits here end by themselves, and a long poll may be of any age. */
    private static long limitMillis(Call call) {
        return call.text("timeout") == null ? Long.MAX_VALUE : call.timeoutMillis();
    }

    private static boolean wasPutOff(Throwable thrown) {
        return thrown instanceof ServiceException error && error.failure() == Failure.OVERLOADED;
    }

    private static AdmissionQueue turns(int weightMax) {
        return new AdmissionQueue(weightMax, COUNTS_FOR_MILLIS);
    }
}
