package io.idgraph.cluster.shard;

/**
 * The bounds on packed events between their arrival at a leader and their being run. The gateways' credit keeps writes
 * well within them, so they bind only when a shard stalls, or when many gateways feed one home.
 */
public final class WriteLimits {
    /** The writes that a node's leaders have not finished. It may have as much again that is committed and not yet run. */
    public static final int NODE_BYTES = 48 << 20;

    /** The rest is for tenants that have nothing waiting. */
    public static final int NODE_SHARED_BYTES = NODE_BYTES / 3 * 2;

    /** For a tenant's links, and again for its batches without any. */
    public static final int QUEUE_BYTES = NODE_SHARED_BYTES / 4;

    /** The most that a tenant's unfinished writes could add to the tables. */
    public static final long QUEUE_WEIGHT = 4L * QUEUE_BYTES;

    /** A queue whose oldest write has waited longer takes no more. Its gateways have handed back the excess well before. */
    public static final long QUEUE_MILLIS = 1_500;

    /** So little waits out an election in place of being refused. */
    public static final int ALWAYS_QUEUED_BYTES = QUEUE_BYTES / 32;

    private WriteLimits() {}
}
