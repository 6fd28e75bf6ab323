package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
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

    static final BodyReader<byte[]> WHOLE = InputStream::readAllBytes;
    static final BodyReader<InputStream> STREAMED = streamed(Duration.ofMinutes(1));

    /** Just over the time in which nodes answer. */
    static final Duration ANSWER_TIME = Duration.ofSeconds(10);

    private static final Pattern NODES_CODE = Pattern.compile("[a-z_]+");

    /** A gateway's error can be JSON too, and must not pass for a node's word on what became of a request. */
    private static final Set<String> NODES_FAILURES = Set.of("unavailable", "set_aside");

    /** The slowest link that a node accepts. */
    private static final int SLOWEST_BYTES_PER_SECOND = 32 << 10;

    private static final int ABANDONED_PER_ACCOUNT_MAX = 8;

    /** Callers only wait for these, so that neither a socket nor a name server can keep one past its deadline. */
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(Timers.daemons("idgraph-request"));

    interface BodyReader<T> {
        T read(Exchange body) throws IOException;
    }

    /** Requests that a node holds for one tenant in trouble must not count against the others. */
    private record Account(URI node, String tenant) {}

    /** Exactly one of {@code body} and {@code failure} is set. */
    record Answer<T>(@Nullable T body, @Nullable IdgraphException failure, Duration retryAfter) {
        static <T> Answer<T> failed(IdgraphException failure, Duration retryAfter) {
            return new Answer<>(null, failure, retryAfter);
        }
    }

    private final @Nullable SSLContext tls;
    private final Dialer.Resolver resolver;
    private final String authorization;
    private final @Nullable String actor;
    private final Duration timeout;
    private final Map<URI, ConnectionPool> pools = new ConcurrentHashMap<>();
    private final Map<Account, AtomicInteger> abandoned = new ConcurrentHashMap<>();

    Http(String key, @Nullable SSLContext tls, Duration timeout) {
        this(key, tls, timeout, InetAddress::getAllByName);
    }

    Http(String key, @Nullable SSLContext tls, Duration timeout, Dialer.Resolver resolver) {
        this(key, null, tls, timeout, resolver);
    }

    Http(String key, @Nullable String actor, @Nullable SSLContext tls, Duration timeout, Dialer.Resolver resolver) {
        this.actor = actor;
        this.tls = tls;
        this.resolver = resolver;
        this.authorization = "Bearer " + key;
        this.timeout = Collections.max(List.of(timeout, ANSWER_TIME));
    }

    /** For an answer that is read as it comes. */
    static BodyReader<InputStream> streamed(Duration silenceMax) {
        return body -> {
            body.allowSilence(silenceMax);
            return body;
        };
    }

    /** See {@link ConnectionPool#renew}. */
    void renew(URI node) {
        poolOf(node).renew();
    }

    /** In whole seconds. */
    static Duration slowestTransferOf(long bytes) {
        return Duration.ofSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    }

    /** {@code onLate} learns how the request ended, if that was after the deadline. */
    <T> Answer<T> send(
            URI node,
            Request request,
            BodyReader<T> onSuccess,
            Deadline deadline,
            Download download,
            Consumer<Answer<T>> onLate) {
        AtomicInteger left =
                abandoned.computeIfAbsent(new Account(node, request.tenant()), unused -> new AtomicInteger());
        if (left.get() >= ABANDONED_PER_ACCOUNT_MAX) {
            return Answer.failed(
                    noAnswer(node, new IOException("earlier requests are still unanswered")), Duration.ZERO);
        }
        CompletableFuture<Answer<T>> answer = start(node, request, onSuccess, download);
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
    <T> CompletableFuture<Answer<T>> start(URI node, Request request, BodyReader<T> onSuccess) {
        return start(node, request, onSuccess, Download.earningNoTime());
    }

    private <T> CompletableFuture<Answer<T>> start(
            URI node, Request request, BodyReader<T> onSuccess, Download download) {
        ClassicHttpRequest message = messageOf(request);
        Exchange exchange = new Exchange(poolOf(node), request, download);
        CompletableFuture<Answer<T>> answer = new CompletableFuture<>();
        THREADS.execute(() -> {
            Answer<T> received = answerOf(node, exchange, message, onSuccess);
            if (!answer.complete(received)) {
                exchange.close();
            }
        });
        unlessAnsweredBy(Deadline.in(timeout).plus(request.longPoll()), download, answer, () -> {
            if (answer.complete(Answer.failed(noAnswer(node, new TimeoutException()), Duration.ZERO))) {
                exchange.cancel();
            }
        });
        answer.whenComplete((unused, cancelled) -> {
            if (cancelled != null) {
                exchange.cancel();
            }
        });
        return answer;
    }

    private ConnectionPool poolOf(URI node) {
        return pools.computeIfAbsent(node, url -> new ConnectionPool(new Dialer(url, tls, resolver)));
    }

    private ClassicHttpRequest messageOf(Request request) {
        String target = URI.create(request.target()).toASCIIString();
        ClassicHttpRequest message = new BasicClassicHttpRequest(request.method(), null, null, target);
        message.addHeader(HttpHeaders.AUTHORIZATION, authorization);
        message.addHeader(HttpHeaders.USER_AGENT, "idgraph-java");
        if (actor != null) {
            message.addHeader("Idgraph-Actor", actor);
        }
        if (request.body().length > 0 || !request.method().equals("GET")) {
            message.addHeader(HttpHeaders.CONTENT_TYPE, "application/json");
            message.addHeader(HttpHeaders.CONTENT_LENGTH, request.body().length);
            message.setEntity(new ByteArrayEntity(request.body(), null));
        }
        return message;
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

    private static <T> Answer<T> answerOf(
            URI node, Exchange exchange, ClassicHttpRequest message, BodyReader<T> onSuccess) {
        try {
            ClassicHttpResponse head = exchange.send(message);
            return head.getCode() / 100 == 2
                    ? new Answer<>(requireWhole(head, onSuccess.read(exchange)), null, Duration.ZERO)
                    : Answer.failed(rejection(head.getCode(), exchange.readAllBytes()), retryAfterIn(head));
        } catch (IOException | RuntimeException e) {
            exchange.close();
            return Answer.failed(noAnswer(node, e), Duration.ZERO);
        }
    }

    /** A proxy that speaks HTTP/1.0 to a node cannot tell its death from the end of an answer without a length. */
    private static <T> T requireWhole(ClassicHttpResponse head, T body) throws IOException {
        Header type = head.getFirstHeader(HttpHeaders.CONTENT_TYPE);
        if (body instanceof byte[] bytes
                && !head.containsHeader(HttpHeaders.CONTENT_LENGTH)
                && type != null
                && type.getValue().startsWith("application/json")
                && !Json.isOneObject(bytes)) {
            throw new IOException("the answer was cut short");
        }
        return body;
    }

    private static <T> void abandon(CompletableFuture<Answer<T>> answer, AtomicInteger count) {
        count.incrementAndGet();
        answer.thenAccept(unwanted -> {
            count.decrementAndGet();
            discard(unwanted.body());
        });
    }

    static IdgraphException noAnswer(URI node, Throwable cause) {
        if (cause instanceof ConnectException
                && Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                        .anyMatch(CertificateException.class::isInstance)) {
            String message = "the certificate of " + node + " is not trusted; is the CA file the cluster's?";
            return new IdgraphException(IdgraphException.NO_ANSWER, UNTRUSTED, message, cause);
        }
        String why = cause instanceof TimeoutException ? "timed out" : String.valueOf(cause.getMessage());
        return new IdgraphException(
                IdgraphException.NO_ANSWER, UNREACHABLE, "no answer from " + node + ": " + why, cause);
    }

    private static IdgraphException rejection(int status, byte[] body) {
        JsonNode error;
        try {
            error = Json.MAPPER.readTree(body);
        } catch (IOException notFromIdgraph) {
            error = Json.MAPPER.missingNode();
        }
        String code = error.path("error").asText();
        boolean isOfANode = status < 500 ? NODES_CODE.matcher(code).matches() : NODES_FAILURES.contains(code);
        return new IdgraphException(
                status,
                isOfANode ? code : FOREIGN + status,
                error.path("message").asText("HTTP status " + status),
                null,
                error.path("as_of").asLong(IdgraphException.NO_POSITION),
                deletionIn(error));
    }

    private static Duration retryAfterIn(ClassicHttpResponse head) {
        Header header = head.getFirstHeader(HttpHeaders.RETRY_AFTER);
        boolean isSeconds = header != null && header.getValue().matches("\\d{1,6}");
        return isSeconds ? Duration.ofSeconds(Long.parseLong(header.getValue())) : Duration.ZERO;
    }

    private static IdgraphException.@Nullable Deletion deletionIn(JsonNode error) {
        return error.has("deletion")
                ? new IdgraphException.Deletion(
                        error.path("tenant").asText(),
                        error.path("deletion").asLong(),
                        error.path("deleted_at").asLong())
                : null;
    }
}
