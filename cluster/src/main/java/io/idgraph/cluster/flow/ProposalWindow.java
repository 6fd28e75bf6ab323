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

    /** For the first seconds, when neither the rate nor the round trip is known. */
    private static final int FIRST_BYTES = 4 << 20;

    private static final long QUEUE_MILLIS = 100;

    private final Throughput run = new Throughput();
    private final BaseLatency latency = new BaseLatency();

    /** Twice the round trip, so that a tenant that the window holds back shows a higher rate, and gets a larger one. */
    public long bytes(long now) {
        return latency.isKnown()
                ? Math.clamp(run.bytesIn(2 * latency.plus(0) + QUEUE_MILLIS, now), BYTES_MIN, BYTES_MAX)
                : FIRST_BYTES;
    }

    /** For each batch. {@code isHeldBack} says whether more of the tenant's writes wait for the window. */
    public void ran(long bytes, long tookMillis, boolean isHeldBack, long now) {
        run.add(bytes, tookMillis, now);
        latency.add(tookMillis, isHeldBack && latency.isKnown() && bytes(now) > BYTES_MIN, now);
    }
}
