package io.idgraph.cluster.api;

import io.idgraph.graph.query.LookupBatch;
import org.jspecify.annotations.Nullable;

/** Tries one tenant's lookups on this node's tables. Any thread may call it, and it never waits. */
public interface LocalReader {
    /** What it does not answer must go to {@link IdentityService#resolve}, which also prepares for the next. */
    LocalOutcome lookUp(LookupBatch batch, long atLeast);

    /** For a default lookup of these identifiers. Null if the tables here are unlikely to answer it. */
    default ReadBarrier.@Nullable Ticket join(ReadBarrier barrier, LookupBatch batch) {
        return null;
    }
}
