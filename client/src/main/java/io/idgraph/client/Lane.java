package io.idgraph.client;

/** A shared request waits for its slowest lookup, so lookups share only with others that are as likely to be slow. */
enum Lane {
    /** The node is told to give up soon on what it cannot answer. */
    QUICK,
    /** The same, for {@code at_least} lookups of a tenant that was slow. Most of those need not wait for anything. */
    SUSPECT,
    /** For lookups that were late once, as in a garbage collection. The node waits a little longer. */
    PATIENT,
    /** For lookups that may have to wait for seconds, as for an election. Each shard has its own. */
    ALONE;

    /** Where a lookup goes that a node has given up in this lane. */
    Lane slower() {
        return compareTo(PATIENT) < 0 ? PATIENT : ALONE;
    }
}
