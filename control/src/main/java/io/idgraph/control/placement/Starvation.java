package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Relief;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides what to take from machines that do not get their cores. Leaderships go first, since that copies nothing.
 *
 * <p>A machine that has been relieved looks well, so the time that each has been starved is remembered, and fades slowly.
 */
final class Starvation {
    /** A single report may be of a hiccup. */
    private static final long CONFIRMED_AFTER_MILLIS = 8_000;

    /** For the effect of a step to show. */
    private static final long STEP_MILLIS = 15_000;

    private final Map<String, Case> cases = new HashMap<>();

    private static final class Case {
        final StarvedTime time = new StarvedTime();
        long starvedSince;
        long nextStep;
        long notedAt;

        Relief relief(long now) {
            if (!time.isStarved(now) || notedAt - starvedSince < CONFIRMED_AFTER_MILLIS) {
                return Relief.NONE;
            }
            return now >= nextStep ? Relief.REPLICAS : Relief.LEADERS;
        }
    }

    /** One of the node's loops says that it is starved. */
    void note(String node, long now) {
        cases.values().removeIf(old -> old.time.seconds(now) < 1);
        Case known = cases.computeIfAbsent(node, _ -> new Case());
        if (known.relief(now) == Relief.NONE) {
            known.nextStep = now + STEP_MILLIS;
        }
        if (!known.time.isStarved(now)) {
            known.starvedSince = now;
        }
        known.notedAt = now;
        known.time.note(now);
    }

    /** One of the node's loops gives its own count, which goes back before this leader's term. */
    void recall(String node, int seconds, long now) {
        if (seconds > 0) {
            cases.computeIfAbsent(node, _ -> new Case()).time.raiseTo(seconds, now);
        }
    }

    double seconds(String node, long now) {
        Case known = cases.get(node);
        return known == null ? 0 : known.time.seconds(now);
    }

    /** By node. If over a third are starved, the rest could not carry their work, and none is relieved. */
    Map<String, Relief> reliefs(long nodeCount, long now) {
        Map<String, Relief> reliefs = new HashMap<>();
        cases.forEach((node, known) -> reliefs.put(node, known.relief(now)));
        reliefs.values().removeIf(relief -> relief == Relief.NONE);
        return 3L * reliefs.size() <= nodeCount ? reliefs : Map.of();
    }

    /** A plan has had its chance to move a replica. */
    void rest(long now) {
        for (Case known : cases.values()) {
            if (known.relief(now) == Relief.REPLICAS) {
                known.nextStep = now + STEP_MILLIS;
            }
        }
    }
}
