package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Repeats a call, on other nodes if need be, until it succeeds, is rejected for good, or has taken too long. */
final class Caller {
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long BACKOFF_MILLIS_MAX = 2_000;

    private static final Request NODE_TIME = Request.get("v1", "key");

    /** By then the node has given up a call that said when it was sent. */
    private static final Duration EXPIRY = RoutedCall.NODE_WAIT.plusSeconds(1);

    private final Http http;
    private final Router router;
    private final RetryPolicy policy;
    /** Bodies that came too slowly take turns, since together they may stay too slow for ever. */
    private final Semaphore slowUploads = new Semaphore(1, true);

    /** An interrupted caller does not wait for its attempt to expire, so the next call that expires does. */
    private volatile Deadline expiryOfInterrupted = Deadline.in(Duration.ZERO);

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
        return Json.read(call(request), type);
    }

    byte[] call(Request request) {
        return call(new RoutedCall<>(router.toAnyNode(), request, Http.WHOLE, policy.deadline(null), null));
    }

    <T> T call(RoutedCall<T> call) {
        IdgraphException last = null;
        Set<URI> blamed = new HashSet<>();
        Duration upload = Duration.ZERO;
        boolean cameSlowly = false;
        for (long backoff = FIRST_BACKOFF_MILLIS; ; backoff = Math.min(2 * backoff, BACKOFF_MILLIS_MAX)) {
            URI node = call.way().pick(blamed);
            if (blamed.contains(node)) {
                blamed.clear();
            }
            Http.Answer<T> answer = cameSlowly ? attemptInTurn(node, call, upload) : attempt(node, call, upload);
            IdgraphException failure = answer.failure();
            if (failure == null) {
                router.servedInPlaceOf(node, blamed);
                return Objects.requireNonNull(answer.body());
            }
            if (!failure.isTemporary()) {
                throw failure;
            }
            if (failure.blamesNode()) {
                blamed.add(node);
            }
            cameSlowly |= failure.status() == 408;
            // Only then, so that the first node that falls silent is left as soon as ever.
            if (cameSlowly || failure.getCause() instanceof TimeoutException) {
                upload = Http.slowestTransferOf(call.request().body().length);
            }
            // What one node said tells more than another's silence, or an attempt that the deadline cut short.
            if (last == null || failure.status() != IdgraphException.NO_ANSWER) {
                last = failure;
            }
            Duration pause =
                    answer.retryAfter().plusMillis(ThreadLocalRandom.current().nextLong(backoff));
            if (!policy.allowsRetries() || pause.toNanos() >= call.deadline().nanosLeft()) {
                throw last;
            }
            policy.onRetry().accept(failure);
            Deadline.in(pause).await();
        }
    }

    private <T> Http.Answer<T> attemptInTurn(URI node, RoutedCall<T> call, Duration upload) {
        try {
            if (!slowUploads.tryAcquire(call.deadline().nanosLeft(), TimeUnit.NANOSECONDS)) {
                return Http.Answer.failed(Http.noAnswer(node, new TimeoutException()), Duration.ZERO);
            }
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
        try {
            return attempt(node, call, upload);
        } finally {
            slowUploads.release();
        }
    }

    private <T> Http.Answer<T> attempt(URI node, RoutedCall<T> call, Duration upload) {
        if (call.expires()) {
            expiryOfInterrupted.await();
        }
        Deadline end = Deadline.in(policy.timeout())
                .plus(upload)
                .orSooner(call.deadline())
                .plus(call.request().longPoll());
        return call.expires()
                ? attemptExpiring(node, call, end)
                : send(node, call.requestUntil(end).takingLonger(upload), call.handler(), end, call);
    }

    /**
     * An attempt can lie in a paused node's socket, and would undo later calls when the node wakes. So it names the
     * cluster's time, and nothing follows it until it has either been answered or expired.
     */
    private <T> Http.Answer<T> attemptExpiring(URI node, RoutedCall<T> call, Deadline end) {
        Http.Answer<byte[]> time = send(node, NODE_TIME, Http.WHOLE, end, call);
        if (time.failure() != null) {
            return Http.Answer.failed(time.failure(), time.retryAfter());
        }
        Deadline expiry = Deadline.in(EXPIRY);
        JsonNode now =
                Json.read(Objects.requireNonNull(time.body()), JsonNode.class).get("now");
        try {
            Http.Answer<T> answer = send(node, call.request().with("sent_at", now), call.handler(), end, call);
            if (answer.failure() != null && answer.failure().mayStillArrive()) {
                expiry.await();
            }
            return answer;
        } catch (IdgraphException interrupted) {
            expiryOfInterrupted = Deadline.in(EXPIRY);
            throw interrupted;
        }
    }

    private <T> Http.Answer<T> send(
            URI node, Request request, BodyHandler<T> handler, Deadline end, RoutedCall<?> call) {
        Download download = new Download(policy.timeout(), call.downloadDeadline());
        return router.heard(node, http.send(node, request, handler, end, download, late -> router.heard(node, late)));
    }
}
