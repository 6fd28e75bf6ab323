package io.idgraph.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Batches a stream of events for one tenant. Thread-safe.
 *
 * <p>One request is in flight at a time, so no event overtakes an earlier one that is being retried; what is added
 * meanwhile becomes the next request. If a request fails for good, so does everything after it, and the writer takes
 * no more. Futures complete in order on the writer's thread, so their callbacks must not call the writer.
 */
public final class EventWriter implements AutoCloseable {
    public static final int DEFAULT_BUFFER_BYTES = 8 << 20;

    /** What an event costs in memory besides its JSON. */
    private static final int EVENT_OVERHEAD_BYTES = 64;

    private static final class Batch {
        final List<byte[]> events = new ArrayList<>();
        final List<CompletableFuture<Result>> results = new ArrayList<>();
        int bytes;

        long cost() {
            return bytes + (long) EVENT_OVERHEAD_BYTES * events.size();
        }
    }

    private final BatchSender sender;
    private final int bufferBytes;
    private final Object lock = new Object();
    private final Deque<Batch> waiting = new ArrayDeque<>();
    private long costAdded;
    private long costAnswered;
    private boolean closed;
    private @Nullable RuntimeException failure;

    private EventWriter(BatchSender sender, int bufferBytes) {
        if (bufferBytes <= 0) {
            throw new IllegalArgumentException("the buffer's size must be positive");
        }
        this.sender = sender;
        this.bufferBytes = bufferBytes;
    }

    static EventWriter start(BatchSender sender, int bufferBytes, String threadName) {
        EventWriter writer = new EventWriter(sender, bufferBytes);
        Thread thread = new Thread(writer::sendUntilClosed, threadName);
        thread.setDaemon(true);
        thread.start();
        return writer;
    }

    /** Queues an event. Blocks while the buffer is full. */
    public CompletableFuture<Result> add(Event event) {
        return enqueue(Json.write(event));
    }

    /**
     * Queues an event that is already JSON in UTF-8, and keeps the array. Anything but one JSON object is refused at
     * once, as {@code malformed_json}.
     */
    public CompletableFuture<Result> addJson(byte[] event) {
        return Json.isOneObject(event)
                ? enqueue(event)
                : CompletableFuture.completedFuture(Result.refused("malformed_json", "an event is one JSON object"));
    }

    /** Waits until every event added so far has its result. Throws if the writer has failed. */
    public void flush() {
        synchronized (lock) {
            long added = costAdded;
            await(() -> costAnswered >= added);
        }
    }

    /** Flushes, and ends the writer's thread. */
    @Override
    public void close() {
        synchronized (lock) {
            closed = true;
            lock.notifyAll();
        }
        flush();
    }

    private CompletableFuture<Result> enqueue(byte[] event) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        long cost = (long) event.length + EVENT_OVERHEAD_BYTES;
        synchronized (lock) {
            await(() -> costAdded == costAnswered || costAdded - costAnswered + cost <= bufferBytes);
            if (closed) {
                throw new IllegalStateException("the writer is closed");
            }
            Batch batch = waiting.peekLast();
            if (batch == null || BatchSender.isFull(batch.events.size(), batch.bytes)) {
                batch = new Batch();
                waiting.add(batch);
                lock.notifyAll();
            }
            batch.events.add(event);
            batch.results.add(result);
            batch.bytes += event.length;
            costAdded += cost;
        }
        return result;
    }

    private void sendUntilClosed() {
        for (Batch batch = nextBatch(); batch != null; batch = nextBatch()) {
            try {
                List<Result> results = sender.send(batch.events);
                for (int i = 0; i < results.size(); i++) {
                    batch.results.get(i).complete(results.get(i));
                }
            } catch (RuntimeException e) {
                fail(batch, e);
                return;
            }
            synchronized (lock) {
                costAnswered += batch.cost();
                lock.notifyAll();
            }
        }
    }

    private @Nullable Batch nextBatch() {
        synchronized (lock) {
            await(() -> closed || !waiting.isEmpty());
            return waiting.poll();
        }
    }

    private void fail(Batch inFlight, RuntimeException cause) {
        synchronized (lock) {
            failure = cause;
            waiting.addFirst(inFlight);
            waiting.forEach(batch -> batch.results.forEach(result -> result.completeExceptionally(cause)));
            waiting.clear();
            lock.notifyAll();
        }
    }

    /** The caller holds the lock. */
    private void await(BooleanSupplier condition) {
        try {
            while (failure == null && !condition.getAsBoolean()) {
                lock.wait();
            }
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
        if (failure instanceof IdgraphException cause) {
            // A new exception each time: try-with-resources cannot add an exception to itself as suppressed.
            throw new IdgraphException(cause.status(), cause.code(), String.valueOf(cause.getMessage()), cause);
        } else if (failure != null) {
            throw new IllegalStateException("the writer has failed", failure);
        }
    }
}
