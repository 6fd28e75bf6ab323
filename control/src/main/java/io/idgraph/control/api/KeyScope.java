package io.idgraph.control.api;

/** What a key may do. The ordinal is stored. */
public enum KeyScope {
    WRITE,
    READ,
    ADMIN,
    /** Look up identifiers and profile IDs, without members. */
    RESOLVE,
    METRICS,
    /** {@link #WRITE} and {@link #RESOLVE} together. */
    ENRICH
}
