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

    /** A little longer than the time between two reports of a loop. */
    private static final long REPORT_LASTS_MILLIS = 7_500;

    /** For the effect of a step to show. */
    private static final long STEP_MILLIS = 15_000;

    private static final double HALF_LIFE_MILLIS = 600_000;

    private final Map<String, Case> cases = new HashMap<>();

    private static final class Case {
        long starvedSince;
        long starvedUntil = Long.MIN_VALUE;
        long nextStep;
        long notedAt;
        double millisWhenNoted;

        Relief relief(long now) {
            if (now >= starvedUntil || notedAt - starvedSince < CONFIRMED_AFTER_MILLIS) {
                return Relief.NONE;
            }
            return now >= nextStep ? Relief.REPLICAS : Relief.LEADERS;
        }

        double seconds(long now) {
            return millisWhenNoted * Math.pow(0.5, (now - notedAt) / HALF_LIFE_MILLIS) / 1_000;
        }
    }

    /** One of the node's loops says that it is starved. */
    void note(String node, long now) {
        cases.values().removeIf(old -> old.seconds(now) < 1);
        Case known = cases.computeIfAbsent(node, _ -> new Case());
        if (known.relief(now) == Relief.NONE) {
            known.nextStep = now + STEP_MILLIS;
        }
        if (now >= known.starvedUntil) {
            known.starvedSince = now;
        }
        long until = now + REPORT_LASTS_MILLIS;
        known.millisWhenNoted = 1_000 * known.seconds(now) + (until - Math.max(now, known.starvedUntil));
        known.notedAt = now;
        known.starvedUntil = until;
    }

    /** For how long the node has been starved. What is ten minutes old counts half. */
    double seconds(String node, long now) {
        Case known = cases.get(node);
        return known == null ? 0 : known.seconds(now);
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
