package io.idgraph.cluster.flow;

/**
 * How many bytes a busy tenant may have proposed and not yet run. With too few, a commit's round trips would set its rate.
 * With too many, its retractions would wait behind them, since only what is still in its queue can be passed.
 */
public final class ProposalWindow {
    /** Every tenant may have so much, and one that has less than half needs no window. */
    public static final int BYTES_MIN = 256 << 10;

    /** A group's log takes no more at a time. */
    private static final int BYTES_MAX = 8 << 20;

    /** Enough for one thread's rate among nodes that are near. It is also the first window. */
    private static final int USUAL_BYTES = 4 << 20;

    /** On busy nodes most commits take far longer than the quickest. A window for that one would shrink with its own rate. */
    private static final long BUSY_COMMIT_MILLIS = 600;

    private static final long QUEUE_MILLIS = 100;

    private final Throughput run = new Throughput();
    private final BaseLatency latency = new BaseLatency();

    /** Twice the round trip, so that a tenant that the window holds back shows a higher rate, and gets a larger one. */
    public long bytes(long now) {
        if (!latency.isKnown()) {
            return USUAL_BYTES;
        }
        long forBusyNodes = Math.min(USUAL_BYTES, run.bytesIn(BUSY_COMMIT_MILLIS, now));
        long forDistance = run.bytesIn(2 * latency.plus(0) + QUEUE_MILLIS, now);
        return Math.clamp(Math.max(forBusyNodes, forDistance), BYTES_MIN, BYTES_MAX);
    }

    /** For each batch. {@code isHeldBack} says whether more of the tenant's writes wait for the window. */
    public void ran(long bytes, long tookMillis, boolean isHeldBack, long now) {
        run.add(bytes, tookMillis, now);
        latency.add(tookMillis, isHeldBack && latency.isKnown() && bytes(now) > BYTES_MIN, now);
    }
}
