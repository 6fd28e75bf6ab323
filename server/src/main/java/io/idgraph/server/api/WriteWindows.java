package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of each tenant's writes that this node is parsing or waiting for. The bound shrinks when the
 * tenant's home refuses a write and creeps back with each that is saved, so under overload the excess is turned away
 * unread, and the home's queue neither overflows nor runs dry. Any thread may call it.
 *
 * <p>Among many gateways even one write each is too much. So a refusal that leaves none under way shuts the window for
 * a pause, which grows while more than about three writes in ten are refused.
 */
final class WriteWindows {
    private static final long WIDTH_BYTES_MAX = 16 << 20;
    private static final int SHRINK_BY_ONE_IN = 3;
    private static final int GROW_BY_ONE_IN = 32;
    private static final long PAUSE_MILLIS_MIN = 4;
    /** As long as a client is told to wait. */
    private static final long PAUSE_MILLIS_MAX = 1_000;

    private final LongSupplier millis;

    /** A tenant is here only while it has writes under way or a pause. */
    private final Map<String, Window> windows = new HashMap<>();

    private static final class Window {
        long width = WIDTH_BYTES_MAX;
        long used;
        int shrinks;
        long pauseMillis;
        long shutUntil = Long.MIN_VALUE;
        String reason = "the tenant is sending more than can be saved just now";
    }

    /** A write that is under way. */
    record Place(String tenant, long bytes, int shrinksBefore) {}

    WriteWindows(LongSupplier millis) {
        this.millis = millis;
    }

    /** Throws a 429 if the tenant's window is full or shut. */
    synchronized void requireRoom(String tenant) {
        Window window = windows.get(tenant);
        if (window != null && isFull(window)) {
            throw HttpError.overloaded(window.reason);
        }
    }

    /**
     * Throws a 429 if the tenant's window is full or shut, unless the write is urgent.
     *
     * @param bytes at least 1
     */
    synchronized Place enter(String tenant, long bytes, BooleanSupplier isUrgent) {
        Window window = windows.computeIfAbsent(tenant, _ -> new Window());
        if (isFull(window) && !isUrgent.getAsBoolean()) {
            throw HttpError.overloaded(window.reason);
        }
        window.used += bytes;
        return new Place(tenant, bytes, window.shrinks);
    }

    /** @param refusal the home's words, if it refused the write as too much */
    synchronized void leave(Place place, @Nullable String refusal) {
        windows.computeIfPresent(place.tenant, (_, window) -> {
            if (refusal == null) {
                widen(window, place);
            } else {
                window.reason = refusal;
                narrow(window, place);
            }
            window.used -= place.bytes;
            if (window.used == 0) {
                window.width = WIDTH_BYTES_MAX;
            }
            return window.used == 0 && window.pauseMillis < PAUSE_MILLIS_MIN ? null : window;
        });
    }

    private boolean isFull(Window window) {
        return window.used >= window.width || (window.pauseMillis > 0 && millis.getAsLong() < window.shutUntil);
    }

    private static void widen(Window window, Place place) {
        window.width = Math.min(WIDTH_BYTES_MAX, window.width + place.bytes / GROW_BY_ONE_IN);
        window.pauseMillis = window.pauseMillis * 3 / 4;
    }

    private void narrow(Window window, Place place) {
        // Writes that were let in together are refused together, and count as one sign.
        if (place.shrinksBefore == window.shrinks) {
            long held = Math.min(window.width, window.used);
            window.width = held - held / SHRINK_BY_ONE_IN;
            window.shrinks++;
        }
        if (window.used == place.bytes) {
            window.pauseMillis = Math.clamp(2 * window.pauseMillis, PAUSE_MILLIS_MIN, PAUSE_MILLIS_MAX);
            window.shutUntil = millis.getAsLong() + window.pauseMillis;
        }
    }
}
