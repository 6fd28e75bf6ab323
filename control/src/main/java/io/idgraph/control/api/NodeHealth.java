package io.idgraph.control.api;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What a node knows of its own fitness to serve. Any thread may ask. */
public interface NodeHealth {
    String CUT_OFF = "this node has lost touch with its peers; try another";

    /** Null if clients should be sent here. */
    @Nullable
    String whyNotReady();

    default boolean isReady() {
        return whyNotReady() == null;
    }

    /** Whether a replica here still lacks what its group has, so that stopping another node could stall the group. */
    default boolean isRecovering() {
        return false;
    }

    /** Whether it lacks CPU that its peers have, so that a request would be served sooner by any of them. */
    default boolean isStarved() {
        return false;
    }

    /** Whether it has had a catalog at its cluster's level. Without one, the cluster looks empty and old. */
    default boolean knowsCluster() {
        return true;
    }

    /** Whether it has heard from no other node for most of a second, so that waiting for one would be in vain. */
    boolean isCutOff();

    /**
     * The time by which to stamp and judge events, in epoch milliseconds: that of most zones' clocks, to within a
     * round trip. Fails with {@code UNAVAILABLE} while there is no telling whose clock is right.
     */
    long nowMillis();

    /** The same, or this machine's time while no clocks agree. */
    long roughMillis();

    /** The same, if most of the whole cluster's clocks have confirmed it, and not only those that this node hears. */
    OptionalLong sureMillis();
}
