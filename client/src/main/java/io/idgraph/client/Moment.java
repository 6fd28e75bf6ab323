package io.idgraph.client;

import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * A moment by every clock at hand. The monotonic one stops in a suspend, the wall clock can be set, and both stop in a paused
 * virtual machine.
 *
 * @param clusterLead by how many milliseconds the cluster's time was ahead of the wall clock, if a node has told it
 */
record Moment(Deadline monotonic, Instant wall, OptionalLong clusterLead) {
    /** Less may be a slow answer, or the difference between two nodes. */
    private static final long LEAD_GAIN_MILLIS_MAX = 2_000;

    static Moment ago(Duration age, OptionalLong clusterLead) {
        return new Moment(Deadline.in(age.negated()), Instant.now().minus(age), clusterLead);
    }

    /** For a time that a node has just told. */
    static OptionalLong leadOf(OptionalLong clusterMillis) {
        return clusterMillis.isEmpty()
                ? clusterMillis
                : OptionalLong.of(clusterMillis.getAsLong() - System.currentTimeMillis());
    }

    /** For a moment that was reckoned back from after the other, which comes out too early if a clock has stopped in between. */
    boolean isSurelyBefore(Moment other) {
        boolean stoodStill = clusterLead.isPresent()
                && other.clusterLead.isPresent()
                && clusterLead.getAsLong() - other.clusterLead.getAsLong() > LEAD_GAIN_MILLIS_MAX;
        return !stoodStill && monotonic.isBefore(other.monotonic) && wall.isBefore(other.wall);
    }
}
