package io.idgraph.testkit.field;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What the drivers of one run send, and when. The rates are those of all drivers together. */
public record FieldLoad(Writes writes, Lookups lookups, Schedule schedule) {
    /** How events are cut into requests. */
    public enum Shape {
        /** One request for all of a window's tenants. */
        MIXED,
        /** One request for each tenant of a window. */
        TENANT,
        /** One request for each event, sent as it happens. */
        EVENT
    }

    /** The events. */
    public record Writes(double perSecond, Shape shape) {}

    /**
     * The lookups, each a request of its own.
     *
     * @param atLeast whether each carries the highest {@code as_of} that its driver has seen for the tenant
     * @param routed whether each goes to a node that has the answer, rather than to any
     */
    public record Lookups(double perSecond, boolean atLeast, boolean routed) {}

    /**
     * This driver is number {@code driver} of {@code drivers}, which all begin at {@code start}, or else when ready.
     * The traffic first flows untimed for {@code warmUp}.
     */
    public record Schedule(
            int driver, int drivers, @Nullable Instant start, Duration warmUp, Duration timed) {}
}
