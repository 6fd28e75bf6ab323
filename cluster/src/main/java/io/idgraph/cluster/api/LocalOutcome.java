package io.idgraph.cluster.api;

/** What came of trying a lookup straight from this node's tables. */
public enum LocalOutcome {
    ANSWERED,
    /** No replica here is known to have the records, and to be recent enough. */
    ELSEWHERE,
    /** The replica here cannot show that it has reached the position. */
    BEHIND,
    BEING_WRITTEN,
    /** The profile is on the heap, or its lookup entry only points to it. */
    LARGE_PROFILE
}
