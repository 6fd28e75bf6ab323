package io.idgraph.testkit.model;

/** An event's options. */
public enum Flag {
    CONFIRMED,
    /** Its {@code ts} is only the time at which it arrived. */
    RECEIVED,
    /** An erasure with the scope {@code identifier}. */
    NAMED_ONLY,
    SUPPRESS
}
