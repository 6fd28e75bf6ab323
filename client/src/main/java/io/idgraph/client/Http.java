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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Makes one attempt at a call on one node. */
final class Http {
    static final String UNREACHABLE = "unreachable";

    static final BodyHandler<byte[]> WHOLE = HttpResponse.BodyHandlers.ofByteArray();
    static final BodyHandler<InputStream> STREAMED = HttpResponse.BodyHandlers.ofInputStream();

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** Exactly one of {@code body} and {@code failure} is set. */
    record Answer<T>(@Nullable T body, @Nullable IdgraphException failure, Duration retryAfter) {
        static <T> Answer<T> failed(IdgraphException failure, Duration retryAfter) {
            return new Answer<>(null, failure, retryAfter);
        }
    }

    private final HttpClient client;
    private final String authorization;
    private final Duration timeout;

    Http(String key, @Nullable SSLContext tls, Duration timeout) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        this.client = (tls == null ? builder : builder.sslContext(tls)).build();
        this.authorization = "Bearer " + key;
        this.timeout = timeout;
    }

    <T> Answer<T> send(URI node, Request request, BodyHandler<T> onSuccess) {
        HttpRequest message = HttpRequest.newBuilder(node.resolve(request.target()))
                .header("Authorization", authorization)
                .header("Content-Type", "application/json")
                .method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()))
                .build();
        CompletableFuture<HttpResponse<Answer<T>>> response = client.sendAsync(
                message,
                head -> head.statusCode() / 100 == 2
                        ? BodySubscribers.mapping(
                                onSuccess.apply(head), body -> new Answer<>(body, null, Duration.ZERO))
                        : BodySubscribers.mapping(BodySubscribers.ofByteArray(), body -> rejection(head, body)));
        try {
            // HttpRequest's own timeout ends with the headers, and a node can be paused in the middle of a body.
            return response.get(timeout.plus(request.longPoll()).toMillis(), TimeUnit.MILLISECONDS)
                    .body();
        } catch (ExecutionException e) {
            return Answer.failed(noAnswer(node, e.getCause() == null ? e : e.getCause()), Duration.ZERO);
        } catch (TimeoutException e) {
            response.cancel(true);
            return Answer.failed(noAnswer(node, e), Duration.ZERO);
        } catch (InterruptedException e) {
            response.cancel(true);
            throw IdgraphException.interrupted(e);
        }
    }

    private static IdgraphException noAnswer(URI node, Throwable cause) {
        if (cause instanceof SSLHandshakeException && cause.getCause() instanceof CertificateException) {
            String message = "the certificate of " + node + " is not trusted; is the CA file the cluster's?";
            return new IdgraphException(IdgraphException.NO_ANSWER, "untrusted", message, cause);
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
                error.path("error").asText("http_" + status),
                error.path("message").asText("HTTP status " + status),
                null);
        long seconds = head.headers()
                .firstValue("Retry-After")
                .filter(value -> value.matches("\\d{1,6}"))
                .map(Long::parseLong)
                .orElse(0L);
        return Answer.failed(failure, Duration.ofSeconds(seconds));
    }
}
