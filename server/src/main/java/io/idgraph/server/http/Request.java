package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request. It belongs to its connection's thread. */
public final class Request {
    private static final int PARAMETERS_MAX = 64;

    private final HttpRequest head;
    private final QueryStringDecoder uri;
    private final Channel channel;
    private final Supplier<LoopBridge> bridge;
    private long waitingSinceNanos = System.nanoTime();
    private long bodyOpenedNanos;
    private @Nullable RequestBody body;
    private IntConsumer answerListener = _ -> {};
    private String label = "unknown";

    Request(HttpRequest head, Channel channel, Supplier<LoopBridge> bridge) {
        this.channel = channel;
        this.head = head;
        this.bridge = bridge;
        // Latin-1 keeps every byte as it came. UTF-8 would replace the bad ones.
        this.uri = new QueryStringDecoder(head.uri(), ISO_8859_1, true, PARAMETERS_MAX, true);
    }

    public HttpMethod method() {
        return head.method();
    }

    /** Not percent-decoded: every name that can be in a path is URL-safe. */
    public String path() {
        return uri.rawPath();
    }

    public @Nullable String header(CharSequence name) {
        return head.headers().get(name);
    }

    public String rawQuery() {
        return uri.rawQuery();
    }

    /** The query's parameters, with one character for each byte. */
    public Map<String, List<String>> query() {
        try {
            return uri.parameters();
        } catch (IllegalArgumentException e) {
            throw HttpError.malformed("the query has a broken percent-escape");
        }
    }

    /** 0 if the body comes in chunks. */
    public long declaredLength() {
        return HttpUtil.getContentLength(head, 0L);
    }

    public RequestBody body() {
        return Objects.requireNonNull(body, "the request has not been admitted");
    }

    /** Whether this request's thread is the node's loop, so that protocol code may be called directly. */
    public boolean isOnLoop() {
        return bridge.get().isOnLoop();
    }

    /** Starts the call on the node's loop. The result completes on this request's thread. */
    public <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> call) {
        return bridge.get().call(call);
    }

    /** The result of work on another thread, brought back to this request's. */
    public <T> CompletableFuture<T> onOwnThread(CompletableFuture<T> elsewhere) {
        return elsewhere.whenCompleteAsync((_, _) -> {}, channel.eventLoop());
    }

    /**
     * The same future, which now fails with a 503 once the request is this old. The time that its body took to come is
     * the client's, and does not count.
     */
    public <T> CompletableFuture<T> within(long millis, CompletableFuture<T> result) {
        if (result.isDone()) {
            return result;
        }
        long nanosLeft = TimeUnit.MILLISECONDS.toNanos(millis) - (System.nanoTime() - waitingSinceNanos);
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> result.completeExceptionally(
                                HttpError.unavailable("no answer in time; send the request again")),
                        nanosLeft,
                        TimeUnit.NANOSECONDS);
        result.whenComplete((_, _) -> timer.cancel(false));
        return result;
    }

    /** The request's age, as {@link #within} counts it. */
    public long ageMillis() {
        return (System.nanoTime() - waitingSinceNanos) / 1_000_000;
    }

    /** Completes on this request's thread. */
    public CompletableFuture<Void> sleep(long millis) {
        var over = new CompletableFuture<Void>();
        channel.eventLoop().schedule(() -> over.complete(null), millis, TimeUnit.MILLISECONDS);
        return over;
    }

    /** Somewhere to keep a thing for this connection's later requests. */
    public <T> Attribute<T> ofConnection(AttributeKey<T> key) {
        return channel.attr(key);
    }

    /** What the request is counted as in metrics. */
    public String label() {
        return label;
    }

    /** Hears the status of the answer, also of one that is given before the endpoint is called. */
    public void onAnswer(IntConsumer listener) {
        answerListener = listener;
    }

    public void answered(int status) {
        answerListener.accept(status);
    }

    public void setLabel(String label) {
        this.label = label;
    }

    boolean hasPlainBodyBelow(int bytes) {
        return declaredLength() < bytes
                && !head.headers().contains(HttpHeaderNames.CONTENT_ENCODING)
                && !head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }

    HttpRequest head() {
        return head;
    }

    void setBody(RequestBody body) {
        this.body = body;
        bodyOpenedNanos = System.nanoTime();
    }

    void bodyArrived() {
        waitingSinceNanos += System.nanoTime() - bodyOpenedNanos;
    }

    void dropBody() {
        body = null;
    }
}
