package io.idgraph.cluster.api;

import io.idgraph.graph.query.LookupBatch;

/** Tries one tenant's lookups with a least position on this node's tables. Any thread may call it, and it never waits. */
public interface LocalReader {
    int UNKNOWN_LOOP = -1;

    /** What it does not answer must go to {@link IdentityService#resolve}, which also prepares for the next. */
    LocalOutcome lookUp(LookupBatch batch, long atLeast);

    /** The index, within its node, of the loop that seemed to lead the tenant's home at the last default lookup. */
    default int homeLoop() {
        return UNKNOWN_LOOP;
    }
}
