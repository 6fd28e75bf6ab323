package io.idgraph.testkit.model;

/** What became of an event. */
public enum Status {
    APPLIED,
    HELD,
    STALE,
    DUPLICATE,
    /** Each of its identifiers was below its horizon. */
    EXPIRED,
    ERASED,
    REFUSED,
    /** What a write key is told of any saved event that is not held. */
    SAVED
}
