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
    /** It has a position in the log, though its sender is told that it was refused. */
    ALIASES_ALONE,
    REFUSED,
    /** What a write key is told of any saved event that is not held. */
    SAVED
}
