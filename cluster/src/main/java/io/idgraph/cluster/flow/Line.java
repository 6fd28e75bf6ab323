package io.idgraph.cluster.flow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One account at the {@link Door}: its requests that wait, in their order, and the credit that it holds. */
final class Line {
    /** A line whose first request is refused after so long is refused whole, or it would still be full when its flood ends. */
    private static final long FLOODED_MILLIS = 3_000;

    /** Shorter runs of refusals are ordinary, as when a late shard's parts are sent again. */
    private static final long FUTILE_AFTER_MILLIS = 500;

    private static final long FUTILE_BYTES = 256 << 10;

    private static final long NEVER = Long.MAX_VALUE;

    final Door.Sender sender;
    final Deque<Waiter> waiters = new ArrayDeque<>(0);
    long heldBytes;
    private long onlyRefusedSince = NEVER;

    record Waiter(long bytes, long since, long until, CompletableFuture<Door.Ticket> ticket) {}

    Line(Door.Sender sender) {
        this.sender = sender;
    }

    /** Those that must be refused. */
    List<Waiter> takeLate(long now, long patienceMillisMax) {
        Waiter first = waiters.element();
        boolean isFlooded = first.until < now && now - first.since > FLOODED_MILLIS;
        List<Waiter> late = new ArrayList<>(0);
        waiters.removeIf(waiter ->
                (isFlooded || waiter.until < now || now - waiter.since > patienceMillisMax) && late.add(waiter));
        return late;
    }

    void noteSaved() {
        onlyRefusedSince = NEVER;
    }

    void noteRefused(long now) {
        onlyRefusedSince = Math.min(onlyRefusedSince, now);
    }

    /** Whether the shards have lately refused all that it sent, as full ones do. */
    boolean isFutile(long now) {
        return onlyRefusedSince < now - FUTILE_AFTER_MILLIS;
    }

    /** A futile line gets only enough credit to find out when that is over. */
    boolean hasRoom(long now) {
        return heldBytes < FUTILE_BYTES || !isFutile(now);
    }
}
