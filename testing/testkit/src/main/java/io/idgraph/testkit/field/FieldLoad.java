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
        /** One request for each cell's tenants, to a node of that cell, as the clients' writers send them. */
        CELL,
        /** One request for each tenant of a window. */
        TENANT,
        /** One request for each event, sent as it happens. */
        EVENT
    }

    /** How a lookup reaches the cluster. */
    public enum Way {
        /** In a request of its own, to a node that has the answer. */
        ROUTED,
        /** In a request of its own, to a random node. */
        ANY_NODE,
        /** Through the Java client, in which lookups that coincide share a request. */
        JAVA_CLIENT
    }

    /** The events. Each request carries {@code timeout}, if there is one. */
    public record Writes(
            double perSecond, Shape shape, @Nullable Duration timeout) {
        public Writes(double perSecond, Shape shape) {
            this(perSecond, shape, null);
        }
    }

    /**
     * The single lookups.
     *
     * @param atLeast whether each carries the highest {@code as_of} that its driver has seen for the tenant
     * @param pipelined whether a driver sends them on one connection to each node, without waiting for earlier answers
     */
    public record Lookups(double perSecond, boolean atLeast, Way way, boolean pipelined) {
        public Lookups(double perSecond, boolean atLeast, Way way) {
            this(perSecond, atLeast, way, false);
        }
    }

    /**
     * This driver is number {@code driver} of {@code drivers}, which all begin at {@code start}, or else when ready.
     * The traffic first flows untimed for {@code warmUp}.
     */
    public record Schedule(
            int driver, int drivers, @Nullable Instant start, Duration warmUp, Duration timed) {}
}
