package io.idgraph.client;

import java.net.URI;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Repeats a call, on other nodes if need be, until it succeeds, is rejected for good, or has taken too long. */
final class Caller {
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long BACKOFF_MILLIS_MAX = 2_000;

    private final Http http;
    private final Router router;
    private final RetryPolicy policy;

    Caller(Http http, Router router, RetryPolicy policy) {
        this.http = http;
        this.router = router;
        this.policy = policy;
    }

    Router router() {
        return router;
    }

    RetryPolicy policy() {
        return policy;
    }

    <T> T call(Request request, Class<T> type) {
        return Json.read(call(router::anyNode, request, Http.WHOLE, policy.deadline(null)), type);
    }

    <T> T call(Supplier<URI> nodes, Request request, BodyHandler<T> handler, Deadline deadline) {
        IdgraphException last = null;
        URI node = nodes.get();
        for (long backoff = FIRST_BACKOFF_MILLIS; ; backoff = Math.min(2 * backoff, BACKOFF_MILLIS_MAX)) {
            Deadline attemptEnd =
                    Deadline.in(policy.timeout()).orSooner(deadline).plus(request.longPoll());
            Http.Answer<T> answer = http.send(node, request, handler, attemptEnd);
            IdgraphException failure = answer.failure();
            router.heard(node, failure);
            if (failure == null) {
                return Objects.requireNonNull(answer.body());
            }
            if (!failure.isTemporary()) {
                throw failure;
            }
            URI next = nodes.get();
            // A node that is starting or cut off asks for a pause on its own account, not the next one's.
            boolean movesOn = last == null && failure.blamesNode() && !next.equals(node);
            node = next;
            Duration pause = (movesOn ? Duration.ZERO : answer.retryAfter())
                    .plusMillis(ThreadLocalRandom.current().nextLong(backoff));
            if (!policy.allowsRetries() || pause.toNanos() >= deadline.nanosLeft()) {
                // An attempt that the deadline cut short says less than the one before it.
                throw last != null && failure.status() == IdgraphException.NO_ANSWER && deadline.hasPassed()
                        ? last
                        : failure;
            }
            last = failure;
            policy.onRetry().accept(failure);
            sleep(pause);
        }
    }

    private static void sleep(Duration pause) {
        try {
            Thread.sleep(pause.toMillis());
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
    }
}
