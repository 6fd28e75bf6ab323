package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Relief;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides what to take from machines that do not get their cores. Leaderships go first, since that copies nothing.
 *
 * <p>A machine that has been relieved looks well, so only giving it work again can show whether it is. Each relapse
 * puts the next such trial off for longer.
 */
final class Starvation {
    /** A single report may be of a hiccup. */
    private static final long CONFIRMED_AFTER_MILLIS = 8_000;

    /** A little longer than the time between two reports of a loop. */
    private static final long REPORT_LASTS_MILLIS = 7_500;

    /** For the effect of a step to show. */
    private static final long STEP_MILLIS = 15_000;

    private static final long FIRST_PROBATION_MILLIS = 60_000;
    private static final int BACKOFF = 4;
    private static final long PROBATION_MILLIS_MAX = 3_600_000;

    private final Map<String, Case> cases = new HashMap<>();

    private static final class Case {
        long starvedSince;
        long starvedUntil = Long.MIN_VALUE;
        long probationMillis;
        long probationEnds = Long.MIN_VALUE;
        long nextStep;

        Relief relief(long now) {
            if (now >= probationEnds) {
                return Relief.NONE;
            }
            return now < starvedUntil && now >= nextStep && isConfirmed() ? Relief.REPLICAS : Relief.LEADERS;
        }

        boolean isConfirmed() {
            return starvedUntil - REPORT_LASTS_MILLIS - starvedSince >= CONFIRMED_AFTER_MILLIS;
        }
    }

    /** One of the node's loops says that it is starved. */
    void note(String node, long now) {
        cases.values().removeIf(old -> now - 2 * PROBATION_MILLIS_MAX > old.starvedUntil);
        Case known = cases.computeIfAbsent(node, _ -> new Case());
        if (now >= known.starvedUntil) {
            known.starvedSince = now;
        }
        known.starvedUntil = now + REPORT_LASTS_MILLIS;
        if (known.isConfirmed()) {
            if (known.relief(now) == Relief.NONE) {
                known.probationMillis =
                        Math.clamp(BACKOFF * known.probationMillis, FIRST_PROBATION_MILLIS, PROBATION_MILLIS_MAX);
                known.nextStep = now + STEP_MILLIS;
            }
            known.probationEnds = now + known.probationMillis;
        }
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
