package io.idgraph.server.http;

import io.idgraph.server.http.Application.Shortcut;
import io.idgraph.wire.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's heads, and answers its {@link SingleLookups} and the requests that have a {@link Shortcut}. They hold
 * little memory, so they need no lease and no lock. Answers to pipelined requests share a write.
 *
 * <p>Answers go out in order, but the lookups behind one that waits are read too, so that their waits overlap.
 */
final class StraightPath extends PollPace.Connection {
    /** A run of answers ends here. No more are made while the client leaves one unread. */
    private static final int RUN_BYTES = 16 << 10;

    private static final int WAITING_MAX = 256;

    /** Of their targets. With their objects, that is about what the limit on connections allows a backlog. */
    private static final int WAITING_BYTES_MAX = 32 << 10;

    /** A move to another thread and back costs as much as several lookups. */
    private static final int CREDIT_PER_OTHER_REQUEST = 4;

    private static final int CREDIT_MAX = 16;

    /** Why a run ends. */
    private enum Stop {
        FULL,
        NEEDS_INPUT,
        /** Nothing more can be read until a lookup that waits has been answered. */
        BLOCKED,
        /** The next request needs an {@link Exchange}. */
        OTHER_REQUEST,
        BELONGS_ELSEWHERE
    }

    private final HttpConnection connection;
    private final Channel channel;
    private final Application application;
    private final Connections.Seat seat;
    private final Deadline deadline;
    private final HeadReader heads = new HeadReader();
    private final Runnable flushTask = this::flush;
    private final ArrayDeque<WaitingLookup> waiting = new ArrayDeque<>(0);

    /** Both are set by a lookup whose head was parsed. Those with the very same headers then need no parsing. */
    private @Nullable SingleLookups lookups;

    private @Nullable RequestHead lookupHead;

    /** A head that has been read, and is neither answered nor passed on. */
    private @Nullable RequestHead held;

    private long heldNanos;
    private long passedOnNanos;
    private int waitingBytes;
    private boolean isHeldDeclined;
    private boolean heldMustWait;
    private boolean staysOnThread;
    private boolean awaitsBody;
    private boolean hasTurn;
    private boolean isBlocked;
    private boolean hasJustAnswered;
    private @Nullable ChannelFuture unflushed;
    private int credit = CREDIT_PER_OTHER_REQUEST;

    /** Of a recent request that came this way. They pay for the input that lies behind a pause. */
    private String account = Application.KEYLESS;

    private Rank rank = Rank.KEYLESS;

    // Of the present run.
    private int taken;
    private long waitedNanos;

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

    /** Whether the last request went this way. */
    boolean hasJustAnswered() {
        return hasJustAnswered;
    }

    /** When the time of the last request that was passed on began. What its body took to come does not count. */
    long headReadNanos() {
        return passedOnNanos;
    }

    /** Whether that request is a small lookup, which its connection need not move for. With others waiting it must not. */
    boolean staysOnThread() {
        return staysOnThread;
    }

    boolean holdsHead() {
        return held != null;
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** The head that is held will be passed on, without waiting for its body. */
    void decline() {
        isHeldDeclined = true;
    }

    /** The connection is moving or closing. */
    void leaveThread() {
        lookups = null;
        lookupHead = null;
        while (hasWaiting()) {
            removeFirst();
        }
        if (isBlocked) {
            isBlocked = false;
            connection.done(false);
        }
    }

    /**
     * Gives the first head that needs an {@link Exchange}. Null means that more bytes are needed, that the connection has been
     * paused, or that it should move. Throws an {@link HttpError} for a head that cannot be read.
     */
    @Nullable
    RequestHead next(ByteBuf input, HttpWorker worker) {
        while (flush() && (held != null || input.isReadable() || hasWaiting())) {
            long now = connection.loop().nanoTime();
            if (!takeTurn(input, worker.queue(), now)) {
                break;
            }
            Stop stop = run(input, worker, now);
            if (stop == Stop.NEEDS_INPUT && held == null && !input.isReadable() && worker.isForLookups()) {
                // Answers that are sent in a row wake their client once.
                if (unflushed != null) {
                    worker.flushSoon(flushTask);
                }
                break;
            }
            if (stop != Stop.FULL) {
                return flush() ? endWith(stop) : null;
            }
        }
        return null;
    }

    Request requestOf(RequestHead head, long readNanos) {
        return new Request(head, connection, channel, readNanos);
    }

    void wake(WaitingLookup lookup) {
        if (!lookup.equals(waiting.peekFirst())) {
            lookup.waiter.prepare();
        } else if (isBlocked) {
            isBlocked = false;
            connection.done(true);
        } else {
            connection.advance();
        }
    }

    private @Nullable RequestHead endWith(Stop stop) {
        if (stop == Stop.BLOCKED) {
            isBlocked = true;
            connection.assumePipelining();
            connection.pause().chargeBacklogTo(account, rank);
        }
        return stop == Stop.OTHER_REQUEST ? passOn() : null;
    }

    /** Returns false if it has paused the connection. A request for an {@link Exchange} takes its turn there. */
    private boolean takeTurn(ByteBuf input, FairQueue queue, long now) {
        boolean isItsTurn = hasTurn || queue.mayServeAt(now);
        hasTurn = false;
        if (isItsTurn || !(hasWaiting() || holdsLookup(input, now))) {
            return true;
        }
        connection.pause().chargeBacklogTo(account, rank);
        queue.add(Exchange.lineOf(account, rank, Application.Work.LOOKUP), () -> {
            hasTurn = true;
            connection.done(true);
            hasTurn = false;
        });
        return false;
    }

    private boolean holdsLookup(ByteBuf input, long now) {
        return hold(input, now) && (readHeldLookup() != null || (heldShortcut() != null && hasBodyIn(input)));
    }

    private Stop run(ByteBuf input, HttpWorker worker, long now) {
        ByteWriter answers = worker.scratch();
        int waitingBefore = waiting.size();
        taken = 0;
        waitedNanos = 0;
        Stop stop = answerWaiting(worker, answers);
        while (stop == null) {
            stop = takeNext(input, worker, answers, now);
        }
        if (waitingBefore > 0 || hasWaiting()) {
            seat.setBusy(hasWaiting());
        }
        if (taken > 0 || answers.size() > 0) {
            worker.queue().served(now);
            worker.countRun(this, taken, waitingBefore + taken, waitedNanos);
            seat.claimFor(account);
        }
        if (answers.size() > 0) {
            deadline.awaitRequest(worker.millis());
            unflushed = channel.write(ResponseWriter.copyOf(answers, channel));
        }
        return stop;
    }

    /** Null if the run can go on with the input. */
    private @Nullable Stop answerWaiting(HttpWorker worker, ByteWriter answers) {
        int waitingBefore = waiting.size();
        for (WaitingLookup first; (first = waiting.peekFirst()) != null; ) {
            if (answers.size() >= RUN_BYTES) {
                return Stop.FULL;
            }
            if (!takesShortcuts()) {
                first.decline();
            }
            Response response = first.isDeclined() ? null : first.waiter.answer();
            if (first.isDeclined()) {
                return Stop.OTHER_REQUEST;
            }
            if (response == null) {
                // The answers that have just been given may have raised what the others must show.
                if (waiting.size() < waitingBefore) {
                    waiting.stream().skip(1).forEach(later -> later.waiter.prepare());
                }
                return null;
            }
            long nanos = connection.loop().nanoTime() - first.readNanos();
            waitedNanos += nanos;
            first.lookups.answered(response.status().code(), nanos);
            removeFirst();
            write(response, worker, answers);
        }
        return null;
    }

    /** Null if the run can go on. */
    private @Nullable Stop takeNext(ByteBuf input, HttpWorker worker, ByteWriter answers, long now) {
        if (held == null && !input.isReadable()) {
            return Stop.NEEDS_INPUT;
        }
        if (answers.size() >= RUN_BYTES) {
            return Stop.FULL;
        }
        if (hasJustAnswered && connection.belongsOnLookupThread()) {
            // A pipeline may never be idle by itself.
            return hasWaiting() ? Stop.BLOCKED : Stop.BELONGS_ELSEWHERE;
        }
        if (isLineFull()) {
            return Stop.BLOCKED;
        }
        int takenBefore = taken;
        takeAlike(input, worker, answers, now);
        if (taken == takenBefore) {
            Stop stop = takeParsed(input, worker, answers, now);
            if (stop != null) {
                return stop;
            }
        }
        if (taken > 1 || waiting.size() > 1 || input.readableBytes() > 2) {
            connection.assumePipelining();
        }
        return hasWaiting() && waiting.getFirst().isDeclined() ? Stop.OTHER_REQUEST : null;
    }

    /** Takes the lookups that differ from the last parsed one only in their targets. */
    private void takeAlike(ByteBuf input, HttpWorker worker, ByteWriter answers, long now) {
        SingleLookups reader = lookups;
        RequestHead like = lookupHead;
        if (reader == null || like == null || held != null || !heads.isAtStart() || !takesShortcuts()) {
            return;
        }
        byte[] bytes = worker.smallBody();
        int end = Math.min(bytes.length, input.readableBytes());
        input.getBytes(input.readerIndex(), bytes, 0, end);
        int at = 0;
        while (answers.size() < RUN_BYTES && !isLineFull()) {
            int targetEnd = like.endOfTargetIfAlike(bytes, at, end);
            int targetStart = at + RequestHead.BYTES_BEFORE_TARGET_OF_GET;
            if (targetEnd < 0 || !reader.read(bytes, targetStart, targetEnd)) {
                break;
            }
            take(reader, bytes, targetStart, targetEnd, now, worker, answers);
            at = targetEnd + like.bytesAfterTarget();
        }
        input.skipBytes(at);
    }

    /** Null if it has taken a request. */
    private @Nullable Stop takeParsed(ByteBuf input, HttpWorker worker, ByteWriter answers, long now) {
        int start = input.readerIndex();
        try {
            if (!hold(input, now)) {
                return Stop.NEEDS_INPUT;
            }
        } catch (HttpError unreadable) {
            if (answers.size() == 0 && !hasWaiting()) {
                throw unreadable;
            }
            // The answers before a broken head must go out first, so it is left to be read again.
            input.readerIndex(start);
            heads.reset();
            return hasWaiting() ? Stop.BLOCKED : Stop.FULL;
        }
        SingleLookups reader = readHeldLookup();
        if (reader != null) {
            RequestHead head = release();
            take(reader, head.bytes(), head.pathStart(), head.queryEnd(), heldNanos, worker, answers);
            return null;
        }
        if (hasWaiting()) {
            return Stop.BLOCKED;
        }
        Shortcut shortcut = heldShortcut();
        return shortcut == null ? Stop.OTHER_REQUEST : take(shortcut, input, worker, answers);
    }

    /** For the lookup that the reader has just read. */
    private void take(
            SingleLookups reader,
            byte[] bytes,
            int targetStart,
            int targetEnd,
            long readNanos,
            HttpWorker worker,
            ByteWriter answers) {
        if (taken++ == 0) {
            chargeTo(reader.account(), reader.rank());
        }
        Response response = hasWaiting() ? null : reader.answerAtOnce();
        if (response == null) {
            byte[] target = Arrays.copyOfRange(bytes, targetStart, targetEnd);
            var lookup = new WaitingLookup(this, worker, reader, Objects.requireNonNull(lookupHead), target, readNanos);
            waiting.add(lookup);
            waitingBytes += target.length;
            if (waiting.size() > 1) {
                lookup.waiter.prepare();
            } else {
                var _ = answerWaiting(worker, answers);
            }
        } else {
            reader.answered(response.status().code(), connection.loop().nanoTime() - readNanos);
            write(response, worker, answers);
        }
    }

    private @Nullable Stop take(Shortcut shortcut, ByteBuf input, HttpWorker worker, ByteWriter answers) {
        awaitsBody = !hasBodyIn(input);
        if (awaitsBody) {
            return Stop.NEEDS_INPUT;
        }
        int length = (int) shortcut.request().declaredLength();
        input.getBytes(input.readerIndex(), worker.smallBody(), 0, length);
        Response response = shortcut.answer(worker.smallBody(), length);
        taken++;
        if (response == null) {
            heldMustWait = shortcut.mustWait();
            decline();
            return Stop.OTHER_REQUEST;
        }
        input.skipBytes(length);
        application.answered(
                shortcut.request(), response.status().code(), connection.loop().nanoTime() - heldNanos);
        release();
        write(response, worker, answers);
        return null;
    }

    private void write(Response response, HttpWorker worker, ByteWriter answers) {
        ResponseWriter.writeWhole(response, answers);
        worker.countShortcut();
        credit = Math.min(CREDIT_MAX, credit + 1);
        hasJustAnswered = true;
    }

    private RequestHead passOn() {
        RequestHead head;
        staysOnThread = hasWaiting() || heldMustWait;
        if (hasWaiting()) {
            passedOnNanos = waiting.getFirst().readNanos();
            head = removeFirst().head();
        } else {
            passedOnNanos = heldNanos;
            head = release();
        }
        credit = Math.clamp(credit + (staysOnThread ? 1 : -CREDIT_PER_OTHER_REQUEST), -CREDIT_MAX, CREDIT_MAX);
        hasJustAnswered = false;
        // It may bring another key, or give the connection another loop.
        lookups = null;
        lookupHead = null;
        return head;
    }

    /** Returns false if it has paused the connection, until the client has taken the answers. */
    private boolean flush() {
        ChannelFuture sent = unflushed;
        if (sent == null) {
            return true;
        }
        unflushed = null;
        channel.flush();
        if (sent.isDone()) {
            return true;
        }
        connection.pause().chargeBacklogTo(account, rank);
        connection.sending(RUN_BYTES, 0);
        sent.addListener(_ -> connection.done(sent.isSuccess()));
        return false;
    }

    /** Null unless the head that is held is a single lookup, which the result has then read. */
    private @Nullable SingleLookups readHeldLookup() {
        RequestHead head = held;
        if (head == null || isHeldDeclined || !head.isPlainGet() || !takesShortcuts()) {
            return null;
        }
        boolean hasSameKey = lookupHead != null && Objects.equals(lookupHead.authorization(), head.authorization());
        SingleLookups reader = hasSameKey ? lookups : application.singleLookups(requestOf(head, heldNanos));
        if (reader == null || !reader.read(head.bytes(), head.pathStart(), head.queryEnd())) {
            return null;
        }
        lookups = reader;
        lookupHead = head;
        chargeTo(reader.account(), reader.rank());
        return reader;
    }

    private @Nullable Shortcut heldShortcut() {
        RequestHead head = held;
        Shortcut shortcut = head != null && !isHeldDeclined && head.isPlain() && takesShortcuts()
                ? application.shortcut(requestOf(head, heldNanos))
                : null;
        if (shortcut != null) {
            chargeTo(shortcut.account(), shortcut.rank());
        }
        return shortcut;
    }

    private void chargeTo(String newAccount, Rank newRank) {
        account = newAccount;
        rank = newRank;
    }

    /** Only an {@link Exchange} can end a connection, or write to a half-closed one. */
    private boolean takesShortcuts() {
        return seat.mayKeepAlive() && !connection.isEnding();
    }

    private boolean isLineFull() {
        return waiting.size() >= WAITING_MAX || waitingBytes >= WAITING_BYTES_MAX;
    }

    private boolean hasBodyIn(ByteBuf input) {
        return held != null && held.contentLength() <= input.readableBytes();
    }

    private boolean hold(ByteBuf input, long now) {
        if (held == null || awaitsBody) {
            heldNanos = now;
            awaitsBody = false;
        }
        if (held == null) {
            held = heads.read(input);
        }
        return held != null;
    }

    private RequestHead release() {
        RequestHead head = Objects.requireNonNull(held);
        held = null;
        isHeldDeclined = false;
        heldMustWait = false;
        return head;
    }

    private WaitingLookup removeFirst() {
        WaitingLookup first = waiting.removeFirst();
        waitingBytes -= first.target().length;
        first.end();
        return first;
    }
}
