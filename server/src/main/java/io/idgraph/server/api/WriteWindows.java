package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of each account's writes that this node is parsing or waiting for. The bound shrinks when a write is
 * late or its home refuses it, and creeps back with each that is saved in time. A little of the excess waits unparsed,
 * and the rest is turned away unread. So the cluster's queues neither overflow nor run dry, and the collector, which
 * stops lookups for as long as it takes to copy what is under way, has little to copy. Any thread may call it.
 *
 * <p>Among many gateways even one write each is too much for one home. So a refusal that leaves none under way shuts the
 * window for a pause, which grows while more than about three writes in ten are refused.
 */
final class WriteWindows {
    private static final long WIDTH_BYTES_MAX = 8 << 20;

    /** With those that have stepped aside. */
    private static final long HELD_BYTES_MAX = 12 << 20;

    /** Lateness leaves all accounts this much between them, which keeps a node busy whatever the cause. */
    private static final long SHARED_BYTES_MIN = 2 << 20;

    private static final long OWN_BYTES_MIN = 32 << 10;
    private static final long WAITING_BYTES_MAX = 4 << 20;
    /** Longer than an election. More parts of such a tenant would only keep their requests under way as long. */
    private static final long STALLED_MILLIS = 2_000;

    private static final int SHRINK_BY_ONE_IN = 3;
    private static final int GROW_BY_ONE_IN = 32;

    private static final long PAUSE_MILLIS_MIN = 4;

    /** As long as a client is told to wait. */
    private static final long PAUSE_MILLIS_MAX = 1_000;

    private final LongSupplier millis;

    /** An account is here only while it has writes under way or a pause. */
    private final Map<String, Window> windows = new HashMap<>();

    /** How many of them have whole requests under way, and not only parts of others'. */
    private int senders;

    private static final class Window {
        final Deque<Place> waiting = new ArrayDeque<>(0);
        final Deque<Place> parts = new ArrayDeque<>(0);
        long width = WIDTH_BYTES_MAX;
        long used;
        long held;
        long waitingBytes;
        int requests;
        int shrinks;
        long pauseMillis;
        long shutUntil = Long.MIN_VALUE;
        String reason = "more is being sent than can be saved just now";

        boolean isFull() {
            return used >= width || held >= HELD_BYTES_MAX;
        }
    }

    /** A write that waits or is under way. */
    static final class Place {
        private final String account;
        private final long bytes;
        private final boolean isPart;
        private @Nullable CompletableFuture<Void> turn;
        private boolean counts;
        private long begunAt;
        private int shrinksBefore;

        private Place(String account, long bytes, boolean isPart) {
            this.isPart = isPart;
            this.account = account;
            this.bytes = bytes;
        }

        /** Null if it may begin at once. Otherwise this completes on any thread, or fails with a 429. */
        @Nullable
        CompletableFuture<Void> turn() {
            return turn;
        }
    }

    WriteWindows(LongSupplier millis) {
        this.millis = millis;
    }

    /** Throws a 429 if a write could not even wait. */
    synchronized void requireRoom(String account) {
        Window window = windows.get(account);
        if (window != null && !hasRoomToWait(window)) {
            throw HttpError.overloaded(window.reason);
        }
    }

    /**
     * Throws a 429 unless the write can begin or wait. An urgent one always begins.
     *
     * @param bytes at least 1
     * @param isPart whether it is one tenant's part of a mixed request, which is parsed already and so never waits
     */
    synchronized Place enter(String account, long bytes, boolean isPart, BooleanSupplier isUrgent) {
        Window window = windows.computeIfAbsent(account, _ -> new Window());
        var place = new Place(account, bytes, isPart);
        if ((!window.isFull() && !isShut(window) && !(isPart && isStalled(window))) || isUrgent.getAsBoolean()) {
            begin(window, place);
        } else if (!isPart && hasRoomToWait(window)) {
            place.turn = new CompletableFuture<>();
            window.waiting.add(place);
            window.waitingBytes += bytes;
        } else {
            throw HttpError.overloaded(window.reason);
        }
        return place;
    }

    /** Fails the write's turn, unless that has come. */
    void stopWaiting(Place place) {
        String reason;
        synchronized (this) {
            Window window = windows.get(place.account);
            if (window == null || !window.waiting.remove(place)) {
                return;
            }
            window.waitingBytes -= place.bytes;
            reason = window.reason;
        }
        endTurn(place, reason);
    }

    /** Lets others begin though this write has not ended. It must still {@link #leave}. */
    void stepAside(Place place, boolean wasLate) {
        advanceAfter(place.account, window -> stopCounting(window, place, wasLate, null));
    }

    /** @param refusal the home's words, if it refused the write as too much */
    void leave(Place place, boolean wasLate, @Nullable String refusal) {
        advanceAfter(place.account, window -> {
            stopCounting(window, place, wasLate, refusal);
            window.held -= place.bytes;
            window.parts.remove(place);
        });
    }

    /** Turns end outside the lock, since their writes may begin at once. */
    private void advanceAfter(String account, Consumer<Window> change) {
        List<Place> next;
        String whyShut;
        synchronized (this) {
            Window window = windows.get(account);
            if (window == null) {
                return;
            }
            change.accept(window);
            whyShut = isShut(window) ? window.reason : null;
            next = takeWaiting(window, whyShut != null);
            if (window.held == 0) {
                window.width = WIDTH_BYTES_MAX;
                if (window.pauseMillis < PAUSE_MILLIS_MIN) {
                    windows.remove(account);
                }
            }
        }
        for (Place waited : next) {
            endTurn(waited, whyShut);
        }
    }

    private void stopCounting(Window window, Place place, boolean wasLate, @Nullable String refusal) {
        if (place.counts) {
            learn(window, place, wasLate, refusal);
            place.counts = false;
            window.used -= place.bytes;
            if (!place.isPart && --window.requests == 0) {
                senders--;
            }
        }
    }

    private void learn(Window window, Place place, boolean wasLate, @Nullable String refusal) {
        if (refusal != null) {
            window.reason = refusal;
            narrow(window, place, 1);
            if (window.used == place.bytes) {
                window.pauseMillis = Math.clamp(2 * window.pauseMillis, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
                window.shutUntil = millis.getAsLong() + window.pauseMillis;
            }
            return;
        }
        window.pauseMillis = window.pauseMillis * 3 / 4;
        long least = Math.max(OWN_BYTES_MIN, SHARED_BYTES_MIN / Math.max(1, senders));
        if (wasLate && window.width >= least) {
            narrow(window, place, least);
        } else {
            window.width = Math.min(WIDTH_BYTES_MAX, window.width + place.bytes / GROW_BY_ONE_IN);
        }
    }

    /** Writes that were let in together are late or refused together, and count as one sign. */
    private static void narrow(Window window, Place place, long least) {
        if (place.shrinksBefore == window.shrinks) {
            long filled = Math.min(window.width, window.used);
            window.width = Math.max(least, filled - filled / SHRINK_BY_ONE_IN);
            window.shrinks++;
        }
    }

    /** Those that can begin now, or else all. */
    private List<Place> takeWaiting(Window window, boolean isShut) {
        if (window.waiting.isEmpty()) {
            return List.of();
        }
        List<Place> taken = new ArrayList<>();
        while (!window.waiting.isEmpty() && (isShut || !window.isFull())) {
            taken.add(window.waiting.remove());
            window.waitingBytes -= taken.getLast().bytes;
            if (!isShut) {
                begin(window, taken.getLast());
            }
        }
        return taken;
    }

    private void begin(Window window, Place place) {
        if (place.isPart) {
            place.begunAt = millis.getAsLong();
            window.parts.add(place);
        } else if (window.requests++ == 0) {
            senders++;
        }
        place.counts = true;
        place.shrinksBefore = window.shrinks;
        window.used += place.bytes;
        window.held += place.bytes;
    }

    private static void endTurn(Place place, @Nullable String refusal) {
        CompletableFuture<Void> turn = Objects.requireNonNull(place.turn);
        if (refusal == null) {
            turn.complete(null);
        } else {
            turn.completeExceptionally(HttpError.overloaded(refusal));
        }
    }

    private boolean hasRoomToWait(Window window) {
        return window.waitingBytes < WAITING_BYTES_MAX && !isShut(window);
    }

    private boolean isStalled(Window window) {
        return !window.parts.isEmpty() && millis.getAsLong() - window.parts.getFirst().begunAt > STALLED_MILLIS;
    }

    private boolean isShut(Window window) {
        return window.pauseMillis > 0 && millis.getAsLong() < window.shutUntil;
    }
}
