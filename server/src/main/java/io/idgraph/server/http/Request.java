package io.idgraph.server.http;

import io.idgraph.rpc.TimeLimit;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request. It belongs to its connection's thread. */
public final class Request {
    private final RequestHead head;
    private final HttpConnection connection;
    private final Channel channel;
    private final long inputSinceNanos;
    private long waitingSinceNanos;
    private int loop;
    private long unseenMillis;

    private @Nullable Parameters parameters;
    private @Nullable RequestBody body;
    private @Nullable IntConsumer answerListener;
    private @Nullable List<Runnable> tasksIfPipelining;
    private boolean isStallAnOverload;
    private boolean endsWithClient;
    private boolean isDated;
    private String label = "unknown";

    Request(RequestHead head, HttpConnection connection, Channel channel, long startNanos) {
        this.head = head;
        this.connection = connection;
        this.channel = channel;
        inputSinceNanos = connection.inputSinceNanos();
        waitingSinceNanos = startNanos;
        loop = connection.loop().index();
    }

    /** Which of the node's loops serves it. */
    public int loop() {
        return loop;
    }

    /** To be called before anything else is done for a request that may write. */
    public void settleLoopForWrites() {
        loop = connection.loop().settleForWrites();
    }

    public HttpMethod method() {
        return head.method();
    }

    /** Not percent-decoded: every name that can be in a path is URL-safe. */
    public String path() {
        return head.path();
    }

    public boolean pathEndsWith(String end) {
        return head.pathEndsWith(end);
    }

    /** The very same string as the connection's last request had, if all its headers are the same. */
    public @Nullable String authorization() {
        return head.authorization();
    }

    /** On whose behalf the caller says that it acts. */
    public @Nullable String actor() {
        return head.actor();
    }

    /** Throws a 400 if the query is malformed. */
    public Parameters query() {
        if (parameters == null) {
            parameters = head.parameters();
        }
        return parameters;
    }

    /** Makes the query count as empty. */
    public void ignoreQuery() {
        parameters = RequestHead.STAND_IN.parameters();
    }

    /** 0 if the body comes in chunks. */
    public long declaredLength() {
        return head.contentLength();
    }

    /** The declared length, or a guess at it unpacked. */
    public long expectedBodyBytes() {
        return body().expectedBytes(declaredLength());
    }

    public RequestBody body() {
        return Objects.requireNonNull(body, "the request has not been admitted");
    }

    /** Whether this request's thread is the node's loop, so that protocol code may be called directly. */
    public boolean isOnLoop() {
        return connection.bridge(loop).isOnLoop();
    }

    /** That of its connection at this moment. */
    public EventLoop thread() {
        return channel.eventLoop();
    }

    /** The nanoseconds by which requests are timed. */
    public LongSupplier clock() {
        return connection.loop().clock();
    }

    /** Starts the call on the node's loop. The result completes on this request's thread. */
    public <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> call) {
        return connection.bridge(loop).call(call);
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
        long nanosLeft =
                TimeUnit.MILLISECONDS.toNanos(millis) - (connection.loop().nanoTime() - waitingSinceNanos);
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> result.completeExceptionally(
                                HttpError.unavailable("no answer in time; send the request again")),
                        nanosLeft,
                        TimeUnit.NANOSECONDS);
        result.whenComplete((_, _) -> timer.cancel(false));
        return result;
    }

    /** Ends when {@link #within} would. */
    public TimeLimit limit(long millis) {
        return new RequestLimit(connection, waitingSinceNanos, millis, endsWithClient, isDated);
    }

    /**
     * Makes its limits end when its client hangs up. The result waits for one more look at the socket, where the end may
     * lie just behind the request, and tells whether the client is still there.
     */
    public CompletableFuture<Boolean> endWithClient() {
        endsWithClient = true;
        var isAwaited = new CompletableFuture<Boolean>();
        var thread = (SingleThreadEventLoop) channel.eventLoop();
        // Netty polls the sockets before it runs a task that was queued after its others were done. A timer may come
        // first.
        thread.executeAfterEventLoopIteration(
                () -> thread.execute(() -> isAwaited.complete(!connection.hasClientLeft())));
        return isAwaited;
    }

    /** For a request that is known to have been on its way for longer than this node has seen. */
    public void ageTo(long millis) {
        long more = Math.max(0, millis - ageMillis());
        unseenMillis += more;
        waitingSinceNanos -= TimeUnit.MILLISECONDS.toNanos(more);
    }

    /** The same by its client's own word. */
    public void sentAgo(long millis) {
        isDated = true;
        ageTo(millis);
    }

    /** How long it may have waited behind its connection's earlier requests, and since. */
    public long millisInLine() {
        return (connection.loop().nanoTime() - inputSinceNanos) / 1_000_000;
    }

    /** What {@link #ageTo} has added to its age. */
    public long unseenMillis() {
        return unseenMillis;
    }

    /** The request's age, as {@link #within} counts it. */
    public long ageMillis() {
        return (connection.loop().nanoTime() - waitingSinceNanos) / 1_000_000;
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

    /** Runs at once if the connection has ended already. */
    public void onConnectionEnd(Runnable task) {
        channel.closeFuture().addListener(_ -> task.run());
    }

    /** Makes the connection end with the first answer behind which no request waits. Any thread. */
    public void endConnection() {
        connection.endWhenDrained();
    }

    /** Whether the client has ever begun a request before the answer to its last. Any thread. */
    public boolean isPipelining() {
        return connection.isPipelining();
    }

    /** Counts the connection as one that pipelines, without waiting to see it do so. Any thread. */
    public void assumePipelining() {
        connection.assumePipelining();
    }

    /** Runs the task just before the answer goes out, if the client {@link #isPipelining} by then. */
    public void ifPipelining(Runnable task) {
        if (tasksIfPipelining == null) {
            tasksIfPipelining = new ArrayList<>();
        }
        tasksIfPipelining.add(task);
    }

    /** For how long one of the node's loops has not been seen to run. Below a tenth of a second it means nothing. */
    public long loopStillMillis() {
        return connection.loop().longestStillMillis();
    }

    /** Null if the process has never stood still. */
    public Standstills.@Nullable Standstill lastStandstill() {
        return connection.loop().standstills().last();
    }

    /** What the request is counted as in metrics. */
    public String label() {
        return label;
    }

    /** Hears the status of the answer, also of one that is given before the endpoint is called. */
    public void onAnswer(IntConsumer listener) {
        answerListener = listener;
    }

    /** For senders that repeat a request after 429, but drop it after 408. */
    public void answerStallAsOverload() {
        isStallAnOverload = true;
    }

    public void answered(int status) {
        if (answerListener != null) {
            answerListener.accept(status);
        }
    }

    public void setLabel(String label) {
        this.label = label;
    }

    void answerGoesToPipeline() {
        if (tasksIfPipelining != null) {
            tasksIfPipelining.forEach(Runnable::run);
        }
    }

    HttpError stallError() {
        String message = "the body came too slowly; nothing was saved";
        return isStallAnOverload ? HttpError.overloaded(message) : new HttpError(408, "timeout", message);
    }

    RequestHead head() {
        return head;
    }

    void setBody(RequestBody body) {
        this.body = body;
    }

    void bodyTook(long nanos) {
        waitingSinceNanos += nanos;
    }

    /** An answer may lie unread for minutes, and is all that the request is then charged for. */
    void letGoOfBody() {
        if (body != null) {
            body.letGo();
        }
    }

    void dropBody() {
        body = null;
    }
}
