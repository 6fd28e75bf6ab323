package io.idgraph.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.Application.Admission;
import io.idgraph.server.http.Application.Work;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.channel.socket.DuplexChannel;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One client's requests, served strictly one after another, so pipelined events are saved and answered in order. A
 * request that need not wait for anything is answered within the read that brought it.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter implements ResponseWriter.Progress {
    private static final long QUEUED_NANOS_MAX = FairQueue.WAIT_MILLIS_MAX * 1_000_000;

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
    private final MemoryBudget budget;
    private final Connections.Seat seat;
    private final HttpLimits limits;
    private final ConnectionLoop loop;
    private final Deadline deadline;
    private final ResponseWriter writer;
    private final ConnectionInput input;
    private final StraightPath straight;
    private final BodyReader bodies = new BodyReader();
    private HttpWorker worker;
    private boolean isFirstRequest = true;
    private State state = State.IDLE;
    private boolean advancing;
    private boolean isUnreadable;
    private volatile boolean endsWhenDrained;
    private volatile boolean isPipelining;
    private @Nullable Exchange exchange;

    HttpConnection(
            Channel channel,
            Application application,
            HttpThreads threads,
            MemoryBudget budget,
            Connections.Seat seat,
            HttpLimits limits) {
        this.channel = channel;
        this.application = application;
        this.budget = budget;
        this.seat = seat;
        this.limits = limits;
        deadline = new Deadline(limits);
        loop = new ConnectionLoop(threads);
        worker = threads.workerOf(channel.eventLoop());
        writer = new ResponseWriter(channel, application, this);
        input = new ConnectionInput(channel, loop.clock());
        straight = new StraightPath(this, channel, application, seat, deadline);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        worker.add(this);
        deadline.awaitRequest(worker.millis());
    }

    /** Netty skips {@code channelInactive} if the channel closes just as it leaves a thread, but never this. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        worker.remove(this);
        input.drop();
        straight.leaveThread();
        // A request being served keeps its memory until it ends, or hanging up would be a way around the budget.
        if (state != State.BUSY && exchange != null) {
            exchange.release(seat);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        input.add((ByteBuf) bytes);
        advance();
    }

    /** A client may close its half, and still await the answers to all that it has sent. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof ChannelInputShutdownReadComplete) {
            input.noteHalfClosed(event instanceof ChannelInputShutdownReadComplete);
            advance();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        ConnectionInput.report(cause);
        channel.close();
    }

    LoopBridge bridge(int toLoop) {
        return worker.bridge(toLoop);
    }

    ConnectionLoop loop() {
        return loop;
    }

    /** Any thread. */
    void endWhenDrained() {
        endsWhenDrained = true;
    }

    /** Any thread. */
    boolean isPipelining() {
        return isPipelining;
    }

    void assumePipelining() {
        if (!isPipelining) {
            isPipelining = true;
        }
    }

    /** Any thread. A half-close looks the same. */
    boolean hasClientLeft() {
        return input.isHalfClosed() || !channel.isActive();
    }

    long inputSinceNanos() {
        return input.sinceNanos();
    }

    boolean isEnding() {
        return endsWhenDrained || input.isHalfClosed();
    }

    boolean belongsOnLookupThread() {
        return !worker.isForLookups() && straight.isUsual() && !isEnding() && channel.isActive();
    }

    /** Takes no further request until {@link #done}. */
    Exchange pause() {
        return open(RequestHead.STAND_IN, 0);
    }

    boolean isLate(long nowMillis) {
        return deadline.hasPassed(nowMillis);
    }

    void expire() {
        if (state == State.RECEIVING) {
            current().keepAlive = false;
            answer(current().request.stallError().toResponse());
        } else if (state == State.IDLE && straight.holdsHead()) {
            straight.decline();
            advance();
        } else {
            channel.close();
        }
    }

    @Override
    public void sending(int bytes, long heldBytes) {
        deadline.awaitReading(worker.millis(), bytes);
        current().hold(bytes + heldBytes);
        current().setWaitingForClient(true);
        if (current().hasNoRoomToWait()) {
            channel.close();
        }
    }

    /** Netty 4.2 takes a half-closed socket out of epoll and cannot put it back, unless it is registered afresh. */
    @Override
    public void whenWritable(Runnable write) {
        if (input.isHalfClosed() && channel.isActive()) {
            worker.adopt(channel, write);
        } else {
            write.run();
        }
    }

    @Override
    public void flushSoon(Runnable flush) {
        if (input.bytes().isReadable() || input.isHalfClosed()) {
            flush.run();
        } else {
            worker.flushSoon(() -> whenWritable(flush));
        }
    }

    @Override
    public void producing() {
        current().setWaitingForClient(false);
        deadline.suspend();
    }

    @Override
    public void done(boolean whole) {
        Exchange ended = current();
        ended.release(seat);
        if (!whole) {
            close();
        } else if (bodies.isDone() && !isUnreadable && (ended.keepAlive || !endsWhenDrained)) {
            awaitNextRequest();
        } else {
            state = ended.keepAlive ? State.DISCARDING : State.CLOSING;
            deadline.awaitBody(worker.millis());
            if (!ended.keepAlive) {
                ((DuplexChannel) channel).shutdownOutput();
            }
        }
        advance();
    }

    void advance() {
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            while (state != State.BUSY && step(input.bytes())) {}
        } finally {
            advancing = false;
        }
        int backlogBytes = input.settle(state == State.BUSY);
        if (backlogBytes > 0 && !current().tryHoldBacklog(backlogBytes)) {
            // The current request still gets its answer, which is the connection's last.
            input.cutShort();
            isUnreadable = true;
            current().keepAlive = false;
        } else if (input.hasEnded() && state != State.BUSY) {
            channel.close();
        }
    }

    /** Returns false if more bytes are needed. */
    private boolean step(ByteBuf bytes) {
        try {
            if (state == State.CLOSING) {
                bytes.skipBytes(bytes.readableBytes());
                return false;
            }
            return state == State.IDLE ? readHead(bytes) : readBody(bytes);
        } catch (HttpError unreadable) {
            isUnreadable = true;
            if (state == State.DISCARDING) {
                close();
            } else {
                (state == State.IDLE ? open(RequestHead.STAND_IN, loop.nanoTime()) : current()).keepAlive = false;
                answer(unreadable.toResponse());
            }
            return true;
        }
    }

    private boolean readHead(ByteBuf bytes) {
        RequestHead head = straight.next(bytes, worker);
        if (head == null) {
            if (state == State.IDLE) {
                awaitHead(bytes);
            }
            return false;
        }
        bodies.begin(head);
        Request request = open(head, straight.headReadNanos()).request;
        attempt(() -> application.admit(request), this::moveToBestThread);
        return true;
    }

    /** A line break after a body is passed over, and begins no head. */
    private void awaitHead(ByteBuf bytes) {
        boolean hasPart = bytes.isReadable() || straight.holdsHead();
        if (straight.hasWaiting()) {
            deadline.suspend();
        } else if (belongsOnLookupThread() && (!hasPart || straight.hasJustAnswered())) {
            pause();
            moveTo(loop.forLookups(), () -> done(true));
        } else if (hasPart) {
            deadline.awaitRestOfHead(worker.millis());
        } else {
            deadline.awaitRequest(worker.millis());
        }
    }

    private Exchange open(RequestHead head, long now) {
        becomeBusy();
        exchange = new Exchange(new Request(head, this, channel, now), now, budget, channel);
        return exchange;
    }

    /** A move costs more than it saves a client that makes only one request. */
    private void moveToBestThread(Admission admission) {
        HttpWorker best = loop.choose(worker, current().request.head(), isFirstRequest ? Work.OTHER : admission.work());
        isFirstRequest = false;
        if (best.equals(worker) || straight.staysOnThread() || !channel.isActive()) {
            openBody(admission);
        } else {
            moveTo(best, () -> openBody(admission));
        }
    }

    private void moveTo(HttpWorker best, Runnable then) {
        worker.remove(this);
        straight.leaveThread();
        best.adopt(channel, () -> {
            worker = best;
            if (channel.isActive()) {
                worker.add(this);
            }
            then.run();
        });
    }

    private void openBody(Admission admission) {
        Exchange open = current();
        if (mayGoOnAfter(() -> open.open(admission, seat, () -> giveWay(open)))) {
            attempt(() -> admission.beforeBody().get().thenApply(_ -> open), this::receiveBody);
        }
    }

    /** For the steps before a body is read. If one fails, the request has ended. */
    private boolean mayGoOnAfter(Runnable step) {
        if (!channel.isActive()) {
            current().release(seat);
            return false;
        }
        try {
            if (input.isCutShort()) {
                throw noRoom();
            }
            step.run();
            return true;
        } catch (HttpError refusal) {
            answer(refusal.toResponse());
            return false;
        }
    }

    private void receiveBody(Exchange open) {
        if (!mayGoOnAfter(open::makeRoomForBody)) {
            return;
        }
        if (open.awaitsContinue) {
            open.awaitsContinue = false;
            writer.sendContinue();
        }
        open.openedNanos = advancing ? open.startNanos : loop.nanoTime();
        state = State.RECEIVING;
        open.setWaitingForClient(true);
        deadline.awaitBody(worker.millis());
        advance();
    }

    /** An upload is refused. Only hanging up frees an answer that lies unread, but any other still goes out. */
    private void giveWay(Exchange displaced) {
        if (!channel.eventLoop().inEventLoop() || !displaced.equals(exchange) || !channel.isActive()) {
            return;
        }
        if (state == State.RECEIVING) {
            answer(noRoom().toResponse());
        } else if (displaced.isOpen() && displaced.waitsForClient()) {
            channel.close();
        }
    }

    private static HttpError noRoom() {
        return HttpError.overloaded("the node had no room for the request; nothing was saved");
    }

    private boolean readBody(ByteBuf bytes) {
        int count = bodies.nextBytes(bytes);
        if (state == State.DISCARDING) {
            bytes.skipBytes(count);
            if (bodies.isDone()) {
                awaitNextRequest();
            } else if (count > 0) {
                // Some clients read the early answer only once they have sent everything.
                current().discardedBytes += count;
                deadline.awaitRestOfBody(worker.millis(), current().discardedBytes);
            }
            return count > 0 || bodies.isDone();
        }
        Exchange open = current();
        RequestBody body = open.request.body();
        open.noteProgress(limits.transferNanos(count));
        try {
            body.append(bytes, count);
        } catch (HttpError refusal) {
            bytes.skipBytes(count);
            answer(refusal.toResponse());
            return true;
        }
        if (bodies.isDone()) {
            serveInTurn(open);
        } else if (count > 0) {
            deadline.awaitRestOfBody(worker.millis(), body.length());
        }
        return count > 0 || bodies.isDone();
    }

    private void serveInTurn(Exchange open) {
        open.setWaitingForClient(false);
        becomeBusy();
        long now = open.request.body().length() == 0 ? open.openedNanos : loop.nanoTime();
        open.request.bodyTook(now - open.openedNanos);
        FairQueue queue = worker.queue();
        if (queue.mayServeAt(now)) {
            serve(open);
            queue.served(now);
            return;
        }
        queue.add(open.line(), () -> {
            if (loop.nanoTime() - now < QUEUED_NANOS_MAX) {
                serve(open);
            } else {
                answer(HttpError.overloaded("this tenant is sending more than its share; nothing was saved")
                        .toResponse());
            }
        });
    }

    private void serve(Exchange open) {
        attempt(
                () -> {
                    open.request.body().unpack();
                    return open.admission().endpoint().serve();
                },
                this::answer);
    }

    private <T> void attempt(Supplier<CompletableFuture<T>> step, Consumer<T> next) {
        CompletableFuture<T> result = Futures.attempt(step);
        if (result.state() == Future.State.SUCCESS) {
            next.accept(result.resultNow());
            return;
        }
        InternalErrors.whenDone(result, (value, thrown) -> {
            if (thrown == null) {
                next.accept(value);
            } else {
                application.failed(current().request, thrown);
                answer(application.failure(thrown));
            }
        });
    }

    private void answer(Response response) {
        Exchange open = current();
        open.setWaitingForClient(false);
        becomeBusy();
        open.request.letGoOfBody();
        application.answered(open.request, response.status().code(), loop.nanoTime() - open.startNanos);
        int status = response.status().code();
        long delay = (status == 429 && !response.asksForRetryAtOnce()) || status == 413
                ? worker.refusalDelayNanos(open.request)
                : 0;
        if (delay > 0) {
            open.release(seat);
            channel.eventLoop().schedule(() -> send(open, response), delay, NANOSECONDS);
            advance();
        } else {
            send(open, response);
        }
    }

    private void send(Exchange open, Response response) {
        if (isPipelining || straight.hasWaiting() || bodies.isFollowedIn(input.bytes())) {
            isPipelining = true;
            open.request.answerGoesToPipeline();
        }
        // A client that waits for leave to send may now either send its body or drop it.
        open.keepAlive &= !open.awaitsContinue && seat.mayKeepAlive();
        open.keepAlive &= !endsWhenDrained || (bodies.isDone() && input.bytes().isReadable());
        whenWritable(() -> writer.send(open.request.head(), response, open.keepAlive, worker.scratch()));
    }

    private void awaitNextRequest() {
        if (current().keepAlive) {
            state = State.IDLE;
            exchange = null;
            deadline.awaitRequest(worker.millis());
        } else {
            close();
        }
    }

    private void close() {
        state = State.CLOSING;
        channel.close();
    }

    private void becomeBusy() {
        state = State.BUSY;
        deadline.suspend();
    }

    private Exchange current() {
        return Objects.requireNonNull(exchange);
    }
}
