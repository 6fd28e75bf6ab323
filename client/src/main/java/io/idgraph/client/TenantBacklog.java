package io.idgraph.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One tenant's events in a writer, from being added until they have results. Guarded by its {@link WriteBuffer}. */
final class TenantBacklog {
    private static final long FIRST_PAUSE_MILLIS = 25;
    private static final long PAUSE_MILLIS_MAX = 1_000;

    /** What an event costs in memory besides its JSON. */
    private static final int EVENT_OVERHEAD_BYTES = 64;

    enum Trouble {
        NONE,
        /** Its last attempt found it unavailable. */
        NEW,
        /** So did the one before. */
        LASTING,
        /** It is overloaded, or has just been served again, and may need a patient node for a full request. */
        SLOW,
        /** It stood out among those that a node handed back. On its own path it waits its turn, until it has caught up. */
        TOO_BUSY;

        /** Then it sends one event at a time, so that such tenants do not wait for each other's backlogs. */
        boolean isUnavailable() {
            return this == NEW || this == LASTING;
        }
    }

    /** {@code number} counts all of a writer's events. */
    record Pending(long number, byte[] json, CompletableFuture<Result> result) {
        static long cost(byte[] json) {
            return (long) json.length + EVENT_OVERHEAD_BYTES;
        }
    }

    final String tenant;
    /** Those in flight are the first. */
    final Deque<Pending> events = new ArrayDeque<>();

    final AwaitedProfiles awaitedProfiles = new AwaitedProfiles();

    long bytes;

    /** The most to send at once, or 0 before the first request. */
    int eventsMax;

    /** Those at its events that have been sent and have no result. */
    private Attempts attempts = new Attempts();

    private int eventsAttempted;
    private boolean hasMetQuota;

    /** Until it progresses, since a busy node also refuses it without saying so. */
    private boolean isFull;

    private @Nullable Deadline giveUpAt;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private Trouble trouble = Trouble.NONE;

    TenantBacklog(String tenant) {
        this.tenant = tenant;
    }

    Trouble trouble() {
        return trouble;
    }

    Attempts attempts() {
        return attempts;
    }

    /** After a request with its first events, of which the first have got their results. */
    void attempted(int eventsSent, int eventsDone, Attempts ofRequest) {
        eventsAttempted = Math.max(eventsAttempted, eventsSent) - eventsDone;
        if (eventsAttempted == 0) {
            attempts = new Attempts();
        } else {
            attempts.learnFrom(ofRequest);
        }
    }

    /** Batches then settle near a third of what the quota allows in a second, which uses all of it, and evenly. */
    void metQuota(int eventsSent) {
        hasMetQuota = true;
        eventsMax = Math.max(1, eventsSent / 2);
    }

    /** @param wasAll whether the request had all the events that there were when it left */
    void progressed(int eventsDone, boolean wasAll) {
        eventsMax = Math.max(eventsMax, eventsDone + (hasMetQuota ? eventsDone / 4 + 1 : eventsDone));
        giveUpAt = null;
        isFull = false;
        pauseMillis = FIRST_PAUSE_MILLIS;
        if (trouble != Trouble.TOO_BUSY || wasAll) {
            trouble = trouble.isUnavailable() ? Trouble.SLOW : Trouble.NONE;
        }
    }

    void goAlone() {
        trouble = Trouble.TOO_BUSY;
    }

    /**
     * How long to wait before the next attempt, or null if it is time to give up. Overload spends none of the time for
     * retries: to give up would only thin the stream, which makes its other events dearer. A full tenant does spend it.
     */
    @Nullable
    Duration nextPause(RetryPolicy policy, IdgraphException failure, Duration retryAfter) {
        if (trouble != Trouble.TOO_BUSY || !failure.isOverloaded()) {
            Trouble ifUnavailable = trouble.isUnavailable() ? Trouble.LASTING : Trouble.NEW;
            trouble = failure.status() == 429 ? Trouble.SLOW : ifUnavailable;
        }
        Duration pause = retryAfter.plusMillis(ThreadLocalRandom.current().nextLong(pauseMillis / 2, pauseMillis));
        pauseMillis = Math.min(2 * pauseMillis, PAUSE_MILLIS_MAX);
        isFull |= failure.isFull();
        if (failure.isOverloaded() && !isFull) {
            giveUpAt = null;
            return policy.allowsRetries() ? pause : null;
        }
        if (giveUpAt == null) {
            giveUpAt = Deadline.in(policy.retryFor());
        }
        if (failure.isOverQuota()) {
            pause = IdgraphException.OVER_QUOTA_PAUSE;
        }
        return pause.toNanos() < giveUpAt.nanosLeft() ? pause : null;
    }
}
