package io.idgraph.server.http;

import io.idgraph.rpc.Futures;
import io.idgraph.server.http.Application.Admission;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, served strictly one after another, so pipelined events are saved and answered in order. Input
 * that comes early waits in a backlog, and while it does the socket is not read.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ResponseWriter.Progress {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final long NEVER = Long.MAX_VALUE;

    private enum State {
        IDLE,
        RECEIVING,
        /** Admitting, serving or answering a request. */
        BUSY,
        /** Answered early. Closing on unread input would reset the connection, and the answer might be lost. */
        DISCARDING,
        /** The same, but no request will follow: the client is given time to hang up. */
        CLOSING
    }

    private final Channel channel;
    private final Application application;
    private final HttpThreads threads;
    private final MemoryBudget budget;
    private final Connections.Seat seat;
    private final HttpLimits limits;
    private final ResponseWriter writer;
    private final Queue<HttpObject> backlog = new ArrayDeque<>();
    private final InputGate gate = new InputGate(this::bytesWanted, this::inputEnded);
    private HttpWorker worker;
    private boolean isFirstRequest = true;
    private State state = State.IDLE;
    private long deadline;
    private boolean draining;
    private @Nullable Exchange exchange;

    /** What is known of the current request. */
    private static final class Exchange {
        final Request request;
        final long startNanos = System.nanoTime();
        long startMillis;
        boolean keepAlive;
        boolean awaitsContinue;
        boolean received;
        Application.@Nullable Endpoint endpoint;
        MemoryBudget.@Nullable Lease lease;

        Exchange(Request request) {
            this.request = request;
            this.keepAlive = HttpUtil.isKeepAlive(request.head());
            this.awaitsContinue = HttpUtil.is100ContinueExpected(request.head());
        }
    }

    HttpConnection(
            Channel channel,
            Application application,
            HttpThreads threads,
            MemoryBudget budget,
            Connections.Seat seat,
            HttpLimits limits) {
        this.seat = seat;
        this.channel = channel;
        this.application = application;
        this.threads = threads;
        this.worker = threads.workerOf(channel.eventLoop());
        this.budget = budget;
        this.limits = limits;
        this.writer = new ResponseWriter(channel, application, this);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        worker.add(this);
        allow(limits.idleMillis());
    }

    /** Netty skips {@code channelInactive} if the channel closes just as it leaves a thread, but never this. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        worker.remove(this);
        backlog.forEach(ReferenceCountUtil::release);
        backlog.clear();
        // A request being served keeps its memory until it ends, or hanging up would be a way around the budget.
        if (state != State.BUSY) {
            releaseMemory();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        backlog.add((HttpObject) message);
        drain();
    }

    /** Goes before {@link #headTimer}. */
    ChannelHandler gate() {
        return gate;
    }

    /** Goes before the decoder, to start the clock on a request's head at its first byte. */
    ChannelHandler headTimer() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                if (state == State.IDLE) {
                    deadline = Math.min(deadline, worker.millis() + limits.stallMillis());
                }
                context.fireChannelRead(bytes);
            }
        };
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // The message is left out: a TLS or decoder error may quote what the client sent.
        LOG.debug("Closing a client's connection after {}", cause.getClass().getName());
        channel.close();
    }

    boolean isLate(long nowMillis) {
        return nowMillis > deadline;
    }

    void expire() {
        if (state == State.RECEIVING) {
            abort(new HttpError(408, "timeout", "the body came too slowly; nothing was saved"));
        } else {
            channel.close();
        }
    }

    @Override
    public void sending(int bytes, long heldBytes) {
        allow(limits.unreadMillis() + limits.transferMillis(bytes));
        MemoryBudget.Lease lease = current().lease;
        if (lease != null) {
            lease.set(Math.max(RequestBody.OVERHEAD_BYTES, bytes + heldBytes));
        }
    }

    @Override
    public void producing() {
        deadline = NEVER;
    }

    @Override
    public void done(boolean whole) {
        releaseMemory();
        Exchange ended = current();
        if (!whole) {
            state = State.CLOSING;
            channel.close();
        } else if (ended.received) {
            awaitNextRequest();
        } else {
            state = ended.keepAlive ? State.DISCARDING : State.CLOSING;
            allow(limits.stallMillis());
            if (!ended.keepAlive) {
                ((DuplexChannel) channel).shutdownOutput();
            }
        }
        drain();
    }

    private void drain() {
        if (draining) {
            return;
        }
        draining = true;
        try {
            while (state != State.BUSY && !backlog.isEmpty()) {
                handle(backlog.remove());
            }
        } finally {
            draining = false;
        }
        gate.feed();
    }

    private void inputEnded() {
        if (state != State.BUSY && !draining) {
            channel.close();
        }
    }

    private long bytesWanted() {
        if (!backlog.isEmpty()) {
            return 0;
        }
        long restOfBody = state == State.RECEIVING
                ? current().request.declaredLength() - current().request.body().length()
                : 0;
        return Math.max(restOfBody, InputGate.STEP_BYTES);
    }

    private void handle(HttpObject message) {
        try {
            if (state == State.IDLE && message instanceof HttpRequest head) {
                begin(head);
            } else if (state == State.RECEIVING && message instanceof HttpContent content) {
                receive(content);
            } else if (state == State.DISCARDING && message instanceof LastHttpContent) {
                current().keepAlive &= message.decoderResult().isSuccess();
                awaitNextRequest();
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void begin(HttpRequest head) {
        Request request = new Request(head, channel, () -> worker.bridge());
        exchange = new Exchange(request);
        becomeBusy();
        if (head.decoderResult().isFailure()) {
            abort(undecodable(head.decoderResult().cause()));
            return;
        }
        Futures.attempt(() -> application.admit(request))
                .thenCompose(this::moveToBestThread)
                .thenAccept(this::openBody)
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        answer(application.failure(thrown));
                    }
                    drain();
                });
    }

    /** A move costs more than it saves a client that makes only one request. */
    private CompletableFuture<Admission> moveToBestThread(Admission admission) {
        HttpWorker best = threads.choose(worker, current().request, admission.quick() && !isFirstRequest);
        isFirstRequest = false;
        if (best.equals(worker) || !channel.isActive()) {
            return CompletableFuture.completedFuture(admission);
        }
        worker.remove(this);
        return best.adopt(channel).thenApply(_ -> {
            worker = best;
            if (channel.isActive()) {
                worker.add(this);
            }
            return admission;
        });
    }

    private void openBody(Admission admission) {
        Exchange open = current();
        if (!channel.isActive()) {
            return;
        }
        open.startMillis = worker.millis();
        open.endpoint = admission.endpoint();
        open.lease = budget.lease(admission.account(), RequestBody.OVERHEAD_BYTES);
        if (!admission.account().equals(Application.PROBES)) {
            seat.setBusy(true);
            if (admission.trusted()) {
                seat.claimFor(admission.account());
            }
        }
        open.request.setBody(new RequestBody(open.request, admission, open.lease));
        if (open.awaitsContinue) {
            open.awaitsContinue = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        state = State.RECEIVING;
        allow(limits.stallMillis());
    }

    private void receive(HttpContent content) {
        if (content.decoderResult().isFailure()) {
            abort(undecodable(content.decoderResult().cause()));
            return;
        }
        Exchange open = current();
        RequestBody body = open.request.body();
        open.received = content instanceof LastHttpContent;
        try {
            body.append(content.content());
            if (open.received) {
                body.unpack();
            }
        } catch (HttpError refusal) {
            answer(refusal.toResponse());
            return;
        }
        if (open.received) {
            open.request.bodyArrived();
            becomeBusy();
            Futures.attempt(Objects.requireNonNull(open.endpoint)::serve)
                    .whenComplete(
                            (response, thrown) -> answer(thrown == null ? response : application.failure(thrown)));
        } else {
            long earned = open.startMillis + limits.transferMillis(body.length());
            deadline = Math.min(earned, worker.millis()) + limits.stallMillis();
        }
    }

    private void abort(HttpError error) {
        current().keepAlive = false;
        answer(error.toResponse());
    }

    private void answer(Response response) {
        Exchange open = current();
        state = State.BUSY;
        // A client that waits for leave to send may now either send its body or drop it.
        open.keepAlive &= !open.awaitsContinue && seat.mayKeepAlive();
        application.answered(open.request, response.status().code(), System.nanoTime() - open.startNanos);
        writer.send(open.request.head(), response, open.keepAlive);
        if (state == State.BUSY && open.lease != null && open.lease.isProbeBeyondShare()) {
            channel.close();
        }
    }

    private void awaitNextRequest() {
        if (current().keepAlive) {
            state = State.IDLE;
            exchange = null;
            allow(limits.idleMillis());
        } else {
            state = State.CLOSING;
            channel.close();
        }
    }

    private void becomeBusy() {
        state = State.BUSY;
        deadline = NEVER;
    }

    private void releaseMemory() {
        if (exchange != null && exchange.lease != null) {
            exchange.request.dropBody();
            exchange.lease.end();
            seat.setBusy(false);
        }
    }

    private void allow(long millis) {
        deadline = worker.millis() + millis;
    }

    private Exchange current() {
        return Objects.requireNonNull(exchange);
    }

    private static HttpError undecodable(Throwable cause) {
        return switch (cause) {
            case TooLongHttpLineException _ -> new HttpError(414, "too_large", "the URL is too long");
            case TooLongHttpHeaderException _ -> new HttpError(431, "too_large", "the headers are too long");
            default -> HttpError.malformed("this is not a valid HTTP/1.1 request");
        };
    }
}
