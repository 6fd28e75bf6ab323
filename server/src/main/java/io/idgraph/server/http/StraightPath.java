package io.idgraph.server.http;

import io.idgraph.platform.InternalErrors;
import io.idgraph.server.http.Application.Shortcut;
import io.idgraph.wire.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's heads, and answers the requests that have a {@link Shortcut}. They hold no memory beyond the read that
 * brought them, so they need no lease and no lock. Answers to pipelined requests share a write.
 */
final class StraightPath extends PollPace.Connection {
    /** A run of answers ends here. No more are made while the client leaves one unread. */
    private static final int RUN_BYTES = 16 << 10;

    /** A move to another thread and back costs as much as several lookups. */
    private static final int CREDIT_PER_OTHER_REQUEST = 4;

    private static final int CREDIT_MAX = 16;

    private final HttpConnection connection;
    private final Channel channel;
    private final Application application;
    private final Connections.Seat seat;
    private final Deadline deadline;
    private final HeadReader heads = new HeadReader();
    private final Runnable flushTask = this::flush;

    /** A head that has been read, and is neither answered nor passed on. */
    private @Nullable RequestHead held;

    private long headReadNanos;
    private boolean isHeldDeclined;
    private boolean isCrowdedOut;
    private boolean awaitsBody;
    private @Nullable CompletableFuture<@Nullable Response> laterAnswer;
    private boolean hasTurn;
    private @Nullable ChannelFuture unflushed;
    private @Nullable Shortcut answered;
    private int credit = CREDIT_PER_OTHER_REQUEST;

    StraightPath(
            HttpConnection connection,
            Channel channel,
            Application application,
            Connections.Seat seat,
            Deadline deadline) {
        this.deadline = deadline;
        this.connection = connection;
        this.channel = channel;
        this.application = application;
        this.seat = seat;
    }

    /** Whether so many of the recent requests went this way that the next is best awaited on the lookup thread. */
    boolean isUsual() {
        return credit > 0;
    }

    /** When the last request's time began. What its body took to come does not count. */
    long headReadNanos() {
        return headReadNanos;
    }

    /** Whether the last head was passed on only because too many shortcuts were waiting. */
    boolean isCrowdedOut() {
        return isCrowdedOut;
    }

    boolean holdsHead() {
        return held != null;
    }

    /** The head that is held will be passed on, without waiting for its body. */
    void decline() {
        isHeldDeclined = true;
    }

    /**
     * Gives the first head that needs an {@link Exchange}. Null means that more bytes are needed, or that the connection has been
     * paused. Throws an {@link HttpError} for a head that cannot be read.
     */
    @Nullable
    RequestHead next(ByteBuf input, HttpWorker worker) {
        if (!flush()) {
            return null;
        }
        while (held != null || input.isReadable()) {
            long start = connection.loop().nanoTime();
            if (!hold(input, start)) {
                break;
            }
            Shortcut first = shortcut();
            if (first == null) {
                credit = Math.max(-CREDIT_MAX, credit - CREDIT_PER_OTHER_REQUEST);
                return release();
            }
            awaitsBody = !hasBodyIn(input);
            if (awaitsBody || pausesForAnswer(first) || !answerInTurn(first, input, worker, start)) {
                break;
            }
        }
        return null;
    }

    /** Afterwards the request gets a new shortcut, so a key that is revoked meanwhile gets no answer. */
    private boolean pausesForAnswer(Shortcut shortcut) {
        if (laterAnswer == null || laterAnswer.isDone()) {
            return false;
        }
        connection.pause().chargeBacklogTo(shortcut.account(), shortcut.rank());
        seat.setBusy(true);
        InternalErrors.whenDone(laterAnswer, (_, _) -> {
            seat.setBusy(false);
            resumeWithTurn();
        });
        return true;
    }

    private void resumeWithTurn() {
        hasTurn = true;
        connection.done(true);
        hasTurn = false;
    }

    /** Returns false if it has paused the connection. */
    private boolean answerInTurn(Shortcut first, ByteBuf input, HttpWorker worker, long now) {
        FairQueue queue = worker.queue();
        if (hasTurn) {
            hasTurn = false;
            return answerRun(first, input, worker);
        }
        if (queue.mayServeAt(now)) {
            boolean isSent = answerRun(first, input, worker);
            queue.served(now);
            return isSent;
        }
        connection.pause().chargeBacklogTo(first.account(), first.rank());
        queue.add(Exchange.lineOf(first.account(), first.rank(), Application.Work.LOOKUP), this::resumeWithTurn);
        return false;
    }

    private boolean answerRun(Shortcut first, ByteBuf input, HttpWorker worker) {
        long waitedNanos = laterAnswer == null ? 0 : connection.loop().nanoTime() - headReadNanos;
        ByteWriter answers = worker.scratch();
        for (Shortcut next = first; next != null; ) {
            long end = answer(next, input, worker, answers);
            next = held == null && answers.size() < RUN_BYTES && holdIfSound(input, end) && hasBodyIn(input)
                    ? shortcut()
                    : null;
        }
        if (answers.size() == 0) {
            return true;
        }
        worker.countRun(this, waitedNanos);
        seat.claimFor(first.account());
        deadline.awaitRequest(worker.millis());
        answered = first;
        unflushed = channel.write(ResponseWriter.copyOf(answers, channel));
        if (held != null || input.isReadable() || !worker.isForLookups()) {
            return flush();
        }
        // Answers that are sent in a row wake their client once.
        worker.flushSoon(flushTask);
        return true;
    }

    /** Returns false if it has paused the connection, until the client has taken the answers. */
    private boolean flush() {
        ChannelFuture sent = unflushed;
        Shortcut last = answered;
        unflushed = null;
        answered = null;
        if (sent == null || last == null) {
            return true;
        }
        channel.flush();
        if (sent.isDone()) {
            return true;
        }
        connection.pause().chargeBacklogTo(last.account(), last.rank());
        connection.sending(RUN_BYTES, 0);
        sent.addListener(_ -> connection.done(sent.isSuccess()));
        return false;
    }

    /** Returns the time at its end. */
    private long answer(Shortcut shortcut, ByteBuf input, HttpWorker worker, ByteWriter answers) {
        Request request = shortcut.request();
        int length = (int) request.declaredLength();
        Response response = laterAnswer == null ? begin(shortcut, input, worker) : null;
        long end = connection.loop().nanoTime();
        if (laterAnswer != null) {
            if (!laterAnswer.isDone()) {
                return end;
            }
            response = laterAnswer.resultNow();
        }
        if (response == null) {
            decline();
            return end;
        }
        if (input.skipBytes(length).readableBytes() > 2) {
            connection.assumePipelining();
        }
        ResponseWriter.writeWhole(response, answers);
        application.answered(request, response.status().code(), end - headReadNanos);
        worker.countShortcut();
        credit = Math.min(CREDIT_MAX, credit + 1);
        release();
        return end;
    }

    private @Nullable Response begin(Shortcut shortcut, ByteBuf input, HttpWorker worker) {
        int length = (int) shortcut.request().declaredLength();
        input.getBytes(input.readerIndex(), worker.smallBody(), 0, length);
        Response response = shortcut.answer(worker.smallBody(), length);
        boolean waits = response == null && shortcut.mayWait();
        isCrowdedOut = waits && !worker.mayShortcutWait();
        if (waits && !isCrowdedOut) {
            worker.countWaitingShortcuts(1);
            laterAnswer = shortcut.answerLater();
            InternalErrors.whenDone(laterAnswer, (_, _) -> worker.countWaitingShortcuts(-1));
        }
        return response;
    }

    private @Nullable Shortcut shortcut() {
        RequestHead head = held;
        return head != null && !isHeldDeclined && head.isPlain() && seat.mayKeepAlive() && !connection.isEnding()
                ? application.shortcut(new Request(head, connection, channel, headReadNanos))
                : null;
    }

    private boolean hasBodyIn(ByteBuf input) {
        return held != null && held.contentLength() <= input.readableBytes();
    }

    private boolean hold(ByteBuf input, long now) {
        if (held == null || awaitsBody) {
            headReadNanos = now;
            awaitsBody = false;
        }
        if (held == null) {
            isCrowdedOut = false;
            held = heads.read(input);
        }
        return held != null;
    }

    /** The answers before a broken head must go out first, so it is left to be read again. */
    private boolean holdIfSound(ByteBuf input, long now) {
        int start = input.readerIndex();
        try {
            return hold(input, now);
        } catch (HttpError unreadable) {
            input.readerIndex(start);
            heads.reset();
            return false;
        }
    }

    private @Nullable RequestHead release() {
        RequestHead head = held;
        held = null;
        isHeldDeclined = false;
        laterAnswer = null;
        return head;
    }
}
