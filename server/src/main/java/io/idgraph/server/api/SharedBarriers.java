package io.idgraph.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.server.http.Request;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the default lookups that one poll of a thread's sockets has brought one {@link ReadBarrier}. The thread is woken when
 * all have passed it, and looks by itself if some are late.
 */
final class SharedBarriers {
    /** Then the lookup asks its own loop, since the one that it waits for may stand still. */
    private static final long PATIENCE_MILLIS = 1_000;

    private static final long LOOK_MILLIS = 2;
    private static final ThreadLocal<SharedBarriers> OF_THREAD = new ThreadLocal<>();

    private final EventLoop thread;
    private final LongSupplier clock;
    private List<Wait> waits = new ArrayList<>();
    private @Nullable ReadBarrier gathering;
    private @Nullable Future<?> nextLook;

    static final class Wait {
        private final ReadBarrier.Ticket ticket;
        private final long endNanos;
        private final Runnable then;
        private boolean isOverdue;

        private Wait(ReadBarrier.Ticket ticket, long endNanos, Runnable then) {
            this.ticket = ticket;
            this.endNanos = endNanos;
            this.then = then;
        }

        boolean isOver() {
            return isOverdue || ticket.isSettled();
        }

        /** See {@link ReadBarrier.Ticket#proven}. */
        @Nullable
        LocalReader proven() {
            return ticket.proven();
        }
    }

    private SharedBarriers(Request request) {
        thread = request.thread();
        clock = request.clock();
    }

    /** To be called on the request's thread. */
    static SharedBarriers of(Request request) {
        if (OF_THREAD.get() == null) {
            OF_THREAD.set(new SharedBarriers(request));
        }
        return OF_THREAD.get();
    }

    /** Null if the lookup had better ask the loop. Otherwise {@code then} runs on this thread, soon after the wait is over. */
    @Nullable
    Wait join(LocalReader reader, LookupBatch batch, long sinceNanos, long timeoutMillis, Runnable then) {
        if (gathering == null) {
            gathering = new ReadBarrier();
            thread.execute(this::begin);
        }
        ReadBarrier.Ticket ticket = reader.join(gathering, batch);
        if (ticket == null) {
            return null;
        }
        var wait = new Wait(ticket, sinceNanos + MILLISECONDS.toNanos(Math.min(timeoutMillis, PATIENCE_MILLIS)), then);
        waits.add(wait);
        return wait;
    }

    private void begin() {
        ReadBarrier barrier = gathering;
        gathering = null;
        if (barrier != null) {
            barrier.begin(this::lookSoon);
            lookAgainIfAnyWait();
        }
    }

    /** Any thread. */
    private void lookSoon() {
        try {
            thread.execute(this::look);
        } catch (RejectedExecutionException shuttingDown) {
            // The connections that waited are closed.
        }
    }

    private void look() {
        if (nextLook != null) {
            nextLook.cancel(false);
            nextLook = null;
        }
        long now = clock.getAsLong();
        List<Wait> over = new ArrayList<>(waits.size());
        List<Wait> left = new ArrayList<>();
        for (Wait wait : waits) {
            wait.isOverdue = now - wait.endNanos >= 0;
            (wait.isOver() ? over : left).add(wait);
        }
        waits = left;
        lookAgainIfAnyWait();
        over.forEach(wait -> wait.then.run());
    }

    private void lookAgainIfAnyWait() {
        if (nextLook == null && !waits.isEmpty()) {
            nextLook = thread.schedule(this::look, LOOK_MILLIS, MILLISECONDS);
        }
    }
}
