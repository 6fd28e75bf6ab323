package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt at a call on one node. HTTP/1.1 can cancel a request only by closing its connection, and a new one
 * costs more than the call. So a request whose caller has stopped waiting is left to finish.
 */
final class Http {
    static final String UNREACHABLE = "unreachable";
    static final String UNTRUSTED = "untrusted";

    /** Begins the code of an error that is not in idgraph's form. */
    static final String FOREIGN = "http_";

    static final BodyHandler<byte[]> WHOLE = HttpResponse.BodyHandlers.ofByteArray();
    static final BodyHandler<InputStream> STREAMED = StreamedBody.silentAtMost(Duration.ofMinutes(1));

    /** Just over the time in which nodes answer. */
    static final Duration ANSWER_TIME = Duration.ofSeconds(10);

    /** The slowest link that a node accepts. */
    private static final int SLOWEST_BYTES_PER_SECOND = 32 << 10;

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final int ABANDONED_PER_ACCOUNT_MAX = 8;

    /** {@code sendAsync} answers through the common pool, which the program may have filled with our own callers. */
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(Timers.daemons("idgraph-request"));

    /** Requests that a node holds for one tenant in trouble must not count against the others. */
    private record Account(URI node, String tenant) {}

    /** Exactly one of {@code body} and {@code failure} is set. */
    record Answer<T>(@Nullable T body, @Nullable IdgraphException failure, Duration retryAfter) {
        static <T> Answer<T> failed(IdgraphException failure, Duration retryAfter) {
            return new Answer<>(null, failure, retryAfter);
        }
    }

    private final HttpClient client;
    private final String authorization;
    private final Duration timeout;
    private final Map<Account, AtomicInteger> abandoned = new ConcurrentHashMap<>();

    Http(String key, @Nullable SSLContext tls, Duration timeout) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        this.client = (tls == null ? builder : builder.sslContext(tls)).build();
        this.authorization = "Bearer " + key;
        this.timeout = Collections.max(List.of(timeout, ANSWER_TIME));
    }

    /** In whole seconds. */
    static Duration slowestTransferOf(long bytes) {
        return Duration.ofSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    }

    /** {@code onLate} learns how the request ended, if that was after the deadline. */
    <T> Answer<T> send(
            URI node,
            Request request,
            BodyHandler<T> onSuccess,
            Deadline deadline,
            Download download,
            Consumer<Answer<T>> onLate) {
        AtomicInteger left =
                abandoned.computeIfAbsent(new Account(node, request.tenant()), unused -> new AtomicInteger());
        if (left.get() >= ABANDONED_PER_ACCOUNT_MAX) {
            return Answer.failed(
                    noAnswer(node, new IOException("earlier requests are still unanswered")), Duration.ZERO);
        }
        CompletableFuture<Answer<T>> answer = start(node, request, download.watching(onSuccess), download);
        try {
            return await(answer, deadline, download);
        } catch (ExecutionException | TimeoutException e) {
            abandon(answer, left);
            answer.thenAccept(onLate);
            return Answer.failed(noAnswer(node, e), Duration.ZERO);
        } catch (InterruptedException e) {
            if (request.longPoll().isZero()) {
                abandon(answer, left);
            } else {
                answer.cancel(true);
            }
            throw IdgraphException.interrupted(e);
        }
    }

    /** The future never fails, and completes even if the node stays silent. */
    <T> CompletableFuture<Answer<T>> start(URI node, Request request, BodyHandler<T> onSuccess) {
        return start(node, request, onSuccess, Download.earningNoTime());
    }

    private <T> CompletableFuture<Answer<T>> start(
            URI node, Request request, BodyHandler<T> onSuccess, Download download) {
        HttpRequest message = HttpRequest.newBuilder(node.resolve(request.target()))
                .header("Authorization", authorization)
                .header("Content-Type", "application/json")
                .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
                .build();
        CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
        Future<?> exchange = THREADS.submit(() -> {
            Answer<T> received = exchange(node, message, onSuccess);
            if (!answer.complete(received)) {
                discard(received.body());
            }
        });
        // HttpRequest's own timeout ends with the headers, and a node can be paused in the middle of a body.
        unlessAnsweredBy(Deadline.in(timeout).plus(request.longPoll()), download, answer, () -> {
            if (answer.complete(Answer.failed(noAnswer(node, new TimeoutException()), Duration.ZERO))) {
                exchange.cancel(true);
            }
        });
        answer.whenComplete((unused, cancelled) -> {
            if (cancelled != null) {
                exchange.cancel(true);
            }
        });
        return answer;
    }

    private static void unlessAnsweredBy(
            Deadline end, Download download, CompletableFuture<?> answer, Runnable giveUp) {
        Future<?> timer = Timers.at(download.extend(end), () -> {
            if (download.extend(end).hasPassed()) {
                giveUp.run();
            } else {
                unlessAnsweredBy(end, download, answer, giveUp);
            }
        });
        answer.whenComplete((unused, cancelled) -> timer.cancel(false));
    }

    private static <T> T await(Future<T> answer, Deadline end, Download download)
            throws ExecutionException, InterruptedException, TimeoutException {
        while (true) {
            try {
                return answer.get(download.extend(end).nanosLeft(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException e) {
                if (download.extend(end).hasPassed()) {
                    throw e;
                }
            }
        }
    }

    /** Frees the connection of a body that is a stream. */
    static void discard(@Nullable Object body) {
        if (body instanceof InputStream stream) {
            try {
                stream.close();
            } catch (IOException e) {
                // Nobody wants the rest.
            }
        }
    }

    private <T> Answer<T> exchange(URI node, HttpRequest message, BodyHandler<T> onSuccess) {
        BodyHandler<Answer<T>> handler = head -> head.statusCode() / 100 == 2
                ? BodySubscribers.mapping(onSuccess.apply(head), body -> new Answer<>(body, null, Duration.ZERO))
                : BodySubscribers.mapping(BodySubscribers.ofByteArray(), body -> rejection(head, body));
        try {
            return client.send(message, handler).body();
        } catch (IOException | InterruptedException | RuntimeException e) {
            return Answer.failed(noAnswer(node, e), Duration.ZERO);
        }
    }

    private static <T> void abandon(CompletableFuture<Answer<T>> answer, AtomicInteger count) {
        count.incrementAndGet();
        answer.thenAccept(unwanted -> {
            count.decrementAndGet();
            discard(unwanted.body());
        });
    }

    static IdgraphException noAnswer(URI node, Throwable cause) {
        if (cause instanceof SSLHandshakeException
                && Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                        .anyMatch(CertificateException.class::isInstance)) {
            String message = "the certificate of " + node + " is not trusted; is the CA file the cluster's?";
            return new IdgraphException(IdgraphException.NO_ANSWER, UNTRUSTED, message, cause);
        }
        String why = cause instanceof ConnectException
                ? "cannot connect"
                : cause instanceof TimeoutException ? "timed out" : String.valueOf(cause.getMessage());
        return new IdgraphException(
                IdgraphException.NO_ANSWER, UNREACHABLE, "no answer from " + node + ": " + why, cause);
    }

    private static <T> Answer<T> rejection(HttpResponse.ResponseInfo head, byte[] body) {
        JsonNode error;
        try {
            error = Json.MAPPER.readTree(body);
        } catch (IOException notFromIdgraph) {
            error = Json.MAPPER.missingNode();
        }
        int status = head.statusCode();
        IdgraphException failure = new IdgraphException(
                status,
                error.path("error").asText(FOREIGN + status),
                error.path("message").asText("HTTP status " + status),
                null,
                error.path("as_of").asLong(IdgraphException.NO_POSITION),
                deletionIn(error));
        long seconds = head.headers()
                .firstValue("Retry-After")
                .filter(value -> value.matches("\\d{1,6}"))
                .map(Long::parseLong)
                .orElse(0L);
        return Answer.failed(failure, Duration.ofSeconds(seconds));
    }

    private static IdgraphException.@Nullable Deletion deletionIn(JsonNode error) {
        return error.has("deletion")
                ? new IdgraphException.Deletion(
                        error.path("tenant").asText(), error.path("deletion").asLong())
                : null;
    }
}
