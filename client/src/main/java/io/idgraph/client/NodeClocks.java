package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/** The times that nodes have lately told, so that dating a batch of links takes no round trip. Thread-safe. */
final class NodeClocks {
    /** Short, since links fail while their dates are too old, and retries if they name an outdated deletion. */
    private static final Duration KEPT = Duration.ofSeconds(1);

    private record Reading(OptionalLong millis, Deadline end) {}

    private final Map<URI, Reading> readings = new ConcurrentHashMap<>();

    boolean knows(URI node) {
        Reading last = readings.get(node);
        return last != null && !last.end().hasPassed();
    }

    void told(URI node, OptionalLong millis) {
        readings.put(node, new Reading(millis, Deadline.in(KEPT)));
    }

    OptionalLong nowAt(URI node) {
        Reading last = readings.get(node);
        return last == null || last.millis().isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(last.millis().getAsLong()
                        + KEPT.minusNanos(last.end().nanosLeft()).toMillis());
    }
}
