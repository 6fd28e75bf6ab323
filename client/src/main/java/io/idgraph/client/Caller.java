package io.idgraph.client;

import java.net.URI;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Repeats a call, on other nodes if need be, until it succeeds, is rejected for good, or has taken too long. */
final class Caller {
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long BACKOFF_MILLIS_MAX = 2_000;

    private final Http http;
    private final Router router;
    private final Duration retryFor;
    private final Consumer<IdgraphException> onRetry;

    Caller(Http http, Router router, Duration retryFor, Consumer<IdgraphException> onRetry) {
        this.http = http;
        this.router = router;
        this.retryFor = retryFor;
        this.onRetry = onRetry;
    }

    <T> T call(@Nullable String tenant, Request request, BodyHandler<T> handler) {
        long began = System.nanoTime();
        for (long backoff = FIRST_BACKOFF_MILLIS; ; backoff = Math.min(2 * backoff, BACKOFF_MILLIS_MAX)) {
            URI node = router.nodeFor(tenant);
            Http.Answer<T> answer = http.send(node, request, handler);
            IdgraphException failure = answer.failure();
            if (failure == null) {
                return Objects.requireNonNull(answer.body());
            }
            if (!failure.isTemporary()) {
                throw failure;
            }
            // Overload belongs to the tenant's shard, so another node would only say the same.
            if (failure.status() != 429) {
                router.failed(node);
            }
            Duration pause =
                    answer.retryAfter().plusMillis(ThreadLocalRandom.current().nextLong(backoff));
            if (pause.plusNanos(System.nanoTime() - began).compareTo(retryFor) >= 0) {
                throw failure;
            }
            onRetry.accept(failure);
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
