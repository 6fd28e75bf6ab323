package io.idgraph.server.api;

import io.idgraph.cluster.api.WriteProgress;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** One request's room in the {@link WriteWindow}, which it gives back part by part. Any thread may call it. */
final class WriteTicket implements WriteProgress {
    /** A refusal is quick, so its room would be used again at once for more of the same. It is kept, and this many times over if the whole request was refused. */
    private static final int WEIGHT_OF_REFUSED = 4;

    private final AdmissionQueue turns;
    private final AdmissionQueue.Turn turn;
    private final WriteWindow window;
    private long bytesLeft;
    private int eventsLeft = 1;
    private boolean hasSent;
    private volatile boolean outlivesAnswer;

    WriteTicket(AdmissionQueue turns, AdmissionQueue.Turn turn, WriteWindow window, long bytes) {
        this.turns = turns;
        this.turn = turn;
        this.window = window;
        bytesLeft = bytes;
        window.noteRequest(bytes, turns.nowMillis());
        window.noteUnfinished(turn.account(), 0, bytes);
    }

    /** Says how many events go to the cluster. Until then the request says nothing of the cluster's speed. */
    synchronized WriteProgress sending(int events) {
        eventsLeft = Math.max(1, events);
        hasSent = true;
        return this;
    }

    @Override
    public void ended(int events, @Nullable Failure failure) {
        long bytes = settle(events, failure);
        turns.reweigh(turn, (failure == Failure.OVERLOADED ? window.weightOfRefused(bytes) : 0) - bytes);
    }

    @Override
    public void nodeIsBehind() {
        window.noteNodeBehind();
    }

    /** For writes that may go on after a short {@code timeout} has ended their request. */
    void lastUntil(CompletableFuture<?> writes) {
        outlivesAnswer = true;
        var _ = writes.whenComplete((_, thrown) -> close(thrown));
    }

    void answered(@Nullable Throwable thrown) {
        if (!outlivesAnswer) {
            close(thrown);
        }
    }

    /** Ends the events that {@link #ended} has not heard of. */
    private void close(@Nullable Throwable thrown) {
        Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
        if (cause instanceof ServiceException error && error.failure() == Failure.OVERLOADED) {
            turns.noteRefusal(turn, error.getMessage());
            turns.reweigh(turn, (WEIGHT_OF_REFUSED - 1) * settle(Integer.MAX_VALUE, Failure.OVERLOADED));
        } else {
            ended(Integer.MAX_VALUE, cause == null ? null : Failure.UNAVAILABLE);
        }
    }

    /** Returns these events' share of the bytes. */
    private synchronized long settle(int events, @Nullable Failure failure) {
        long bytes = events >= eventsLeft ? bytesLeft : bytesLeft * events / eventsLeft;
        eventsLeft -= Math.min(events, eventsLeft);
        window.noteUnfinished(turn.account(), bytesLeft, bytesLeft - bytes);
        bytesLeft -= bytes;
        if (failure == Failure.OVERLOADED) {
            window.noteRefused(bytes, turns.nowMillis());
        } else if (failure == null && hasSent) {
            window.noteSaved(bytes, turn.beganAt(), turns.nowMillis());
        }
        return bytes;
    }
}
