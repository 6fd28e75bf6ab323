package io.idgraph.server.http;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Shares one thread's time between accounts. Requests are served as they come until they have taken a millisecond in a
 * row. The rest wait, and are served a millisecond at a time, first those of the account that has had least. So a
 * flood delays others by about one of its requests, and the thread keeps coming back to its sockets.
 */
public final class FairQueue {
    /** A request that has waited so long for its share is refused. */
    public static final long WAIT_MILLIS_MAX = 2_000;

    static final long SLICE_NANOS = 1_000_000;

    /** After so long without a request, the thread has been free for other things. */
    private static final long PAUSE_NANOS = 300_000;

    private final LongSupplier clock;
    private final Executor afterPolling;
    private final Map<Object, Line> lines = new HashMap<>();
    private final Queue<Line> byUse = new PriorityQueue<>(Comparator.comparingLong(line -> line.usedNanos));
    private long usedInARow;
    private long lastEnd;

    /** Where a new line starts, so that it neither owes nor is owed. */
    private long usedByLast;

    private boolean isDue;

    private static final class Line {
        final Object account;
        final Queue<Runnable> tasks = new ArrayDeque<>(2);
        long usedNanos;

        Line(Object account, long usedNanos) {
            this.account = account;
            this.usedNanos = usedNanos;
        }
    }

    public FairQueue(LongSupplier clock, Executor afterPolling) {
        this.clock = clock;
        this.afterPolling = afterPolling;
    }

    /** If so, the caller does its work and then calls {@link #served}. If not, it must {@link #add} it. */
    boolean mayServeAt(long now) {
        if (now - lastEnd > PAUSE_NANOS) {
            usedInARow = 0;
        }
        return !isDue && usedInARow < SLICE_NANOS;
    }

    /** The thread has served all that one look at its sockets brought. */
    void endRow() {
        usedInARow = 0;
    }

    void served(long start) {
        lastEnd = clock.getAsLong();
        usedInARow += lastEnd - start;
    }

    public void add(Object account, Runnable task) {
        Line line = lines.get(account);
        if (line == null) {
            line = new Line(account, usedByLast);
            lines.put(account, line);
            byUse.add(line);
        }
        line.tasks.add(task);
        if (!isDue) {
            isDue = true;
            afterPolling.execute(this::serveSlice);
        }
    }

    private void serveSlice() {
        long start = clock.getAsLong();
        try {
            for (long now = start; now - start < SLICE_NANOS && !byUse.isEmpty(); ) {
                now = serveOne(byUse.remove(), now);
            }
        } finally {
            usedInARow = 0;
            isDue = !byUse.isEmpty();
            if (isDue) {
                afterPolling.execute(this::serveSlice);
            }
        }
    }

    private long serveOne(Line line, long start) {
        usedByLast = line.usedNanos;
        try {
            line.tasks.remove().run();
        } finally {
            lastEnd = clock.getAsLong();
            line.usedNanos += lastEnd - start;
            if (line.tasks.isEmpty()) {
                lines.remove(line.account);
            } else {
                byUse.add(line);
            }
        }
        return lastEnd;
    }
}
