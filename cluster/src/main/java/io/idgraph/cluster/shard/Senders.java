package io.idgraph.cluster.shard;

/**
 * Estimates how many collectors write to a shard, as the most of their calls that were lately under way at once. Once that many
 * linger, no other is likely to come before they are answered. Senders that do not wait for answers keep raising the estimate.
 */
public final class Senders {
    private static final long WINDOW_MILLIS = 250;

    private int underWay;
    private long window;
    private int most;
    private int mostBefore;

    public void callBegan(long nowMillis) {
        long current = Math.floorDiv(nowMillis, WINDOW_MILLIS);
        if (current != window) {
            mostBefore = current == window + 1 ? most : 0;
            most = 0;
            window = current;
        }
        underWay++;
        most = Math.max(most, underWay);
    }

    public void callEnded() {
        underWay--;
    }

    public int estimate() {
        return Math.max(most, mostBefore);
    }
}
