package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes that have failed lately, and for how long each is passed over. Thread-safe. */
final class AvoidedNodes {
    private static final Duration FIRST_AVOIDANCE = Duration.ofSeconds(1);
    private static final int DOUBLINGS_MAX = 5;

    private record Avoidance(Deadline until, int doublings, boolean isSilent) {}

    private final Map<URI, Avoidance> avoided = new ConcurrentHashMap<>();

    boolean isAvoided(URI node) {
        Avoidance avoidance = avoided.get(node);
        return avoidance != null && !avoidance.until().hasPassed();
    }

    boolean isSilent(URI node) {
        Avoidance avoidance = avoided.get(node);
        return avoidance != null && avoidance.isSilent() && !avoidance.until().hasPassed();
    }

    /** However long ago that was. */
    boolean wasLastSilent(URI node) {
        Avoidance avoidance = avoided.get(node);
        return avoidance != null && avoidance.isSilent();
    }

    void forgive(URI node) {
        avoided.remove(node);
    }

    /** An address that keeps silent may be out of this client's reach for good. */
    void failed(URI node, boolean isSilent) {
        avoided.compute(node, (unused, last) -> {
            if (last != null && !last.until().hasPassed() && last.isSilent() == isSilent) {
                return last;
            }
            int doublings =
                    last != null && last.isSilent() && isSilent ? Math.min(DOUBLINGS_MAX, last.doublings() + 1) : 0;
            return new Avoidance(Deadline.in(FIRST_AVOIDANCE.multipliedBy(1L << doublings)), doublings, isSilent);
        });
    }

    /** Unless it has served some call since it failed. */
    void avoidFor(URI node, Duration least) {
        avoided.computeIfPresent(
                node,
                (unused, last) ->
                        new Avoidance(last.until().orLater(Deadline.in(least)), last.doublings(), last.isSilent()));
    }
}
