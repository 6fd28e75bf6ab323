package io.idgraph.testkit.model;

/** What became of an event. */
public enum Status {
    APPLIED,
    HELD,
    STALE,
    DUPLICATE,
    EXPIRED,
    ERASED,
    REFUSED
}
