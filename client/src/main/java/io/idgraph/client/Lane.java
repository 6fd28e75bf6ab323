package io.idgraph.client;

/** A shared request waits for its slowest lookup, so lookups share only with others that are as likely to be slow. */
enum Lane {
    /** The node is told to give up soon on what it cannot answer. */
    QUICK,
    /** The same, for {@code at_least} lookups of a tenant that was slow. Most of those need not wait for anything. */
    SUSPECT,
    /** For lookups that may have to wait, as for an election. */
    PATIENT
}
