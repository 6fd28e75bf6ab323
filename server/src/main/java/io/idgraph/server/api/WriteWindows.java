package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of each tenant's writes that this node is parsing or waiting for. The bound shrinks when the
 * tenant's home refuses a write and creeps back with each that is saved, so under overload the excess is turned away
 * unread, and the home's queue neither overflows nor runs dry. Any thread may call it.
 */
final class WriteWindows {
    private static final long WIDEST_BYTES = 16 << 20;
    private static final int SHRINK_BY_ONE_IN = 3;
    private static final int GROW_BY_ONE_IN = 32;

    /** A tenant is here only while it has writes under way. */
    private final Map<String, Window> windows = new HashMap<>();

    private static final class Window {
        long width = WIDEST_BYTES;
        long used;
        int shrinks;
    }

    /** A write that is under way. */
    record Place(String tenant, long bytes, int shrinksBefore) {}

    /** Throws a 429 if the tenant's window is full. */
    synchronized void requireRoom(String tenant) {
        Window window = windows.get(tenant);
        if (window != null && window.used >= window.width) {
            throw HttpError.overloaded("the tenant is sending more than can be saved; nothing in this request was");
        }
    }

    /** @param bytes at least 1 */
    synchronized Place enter(String tenant, long bytes) {
        Window window = windows.computeIfAbsent(tenant, _ -> new Window());
        window.used += bytes;
        return new Place(tenant, bytes, window.shrinks);
    }

    synchronized void leave(Place place, boolean refusedAsTooMuch) {
        windows.computeIfPresent(place.tenant, (_, window) -> {
            if (!refusedAsTooMuch) {
                window.width = Math.min(WIDEST_BYTES, window.width + place.bytes / GROW_BY_ONE_IN);
            } else if (place.shrinksBefore == window.shrinks) {
                // Writes that were let in together are refused together, and count as one sign.
                long held = Math.min(window.width, window.used);
                window.width = held - held / SHRINK_BY_ONE_IN;
                window.shrinks++;
            }
            window.used -= place.bytes;
            return window.used == 0 ? null : window;
        });
    }
}
