package io.idgraph.cluster.write.request;

/**
 * Small batches of many one-shard tenants, which share one call, one command and one receipt. It is stored in a
 * shard's log.
 *
 * <pre>
 * batch  a {@link RequestId}; the number of parts, as a varint; the parts
 * part   the tenant, as a varint; whether the leader admitted it; if so, an {@code EventBatch}
 * </pre>
 *
 * A declined part keeps its place, so that results match any copy of the call.
 */
public final class MultiTenantBatch {
    private MultiTenantBatch() {}

    /** What became of a part. The results are one of these for each, in order. The ordinal is stored. */
    public enum Fate {
        /** Its {@code Outcomes} follow. */
        SAVED,
        /** It is not in the log, and no copy of the call can put it there. It must be sent by itself. */
        DECLINED,
        IN_DOUBT
    }
}
