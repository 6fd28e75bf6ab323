package io.idgraph.cluster.flow;

/** How many bytes are saved and how long that takes, as moving averages over about a second. */
final class Throughput {
    private static final double MEAN_LIFE_MILLIS = 1_000;

    private double recentBytes;
    private double meanLogMillis;
    private long agedAt;

    // A call's hundreds of parts all take the same time.
    private long lastMillis;
    private double lastLogMillis;

    void add(long bytes, long tookMillis, long now) {
        age(now);
        recentBytes += bytes;
        if (tookMillis != lastMillis) {
            lastMillis = tookMillis;
            lastLogMillis = StrictMath.log1p((double) tookMillis);
        }
        meanLogMillis += (lastLogMillis - meanLogMillis) * bytes / Math.max(1, recentBytes);
    }

    /** By Little's law, what is in flight while writes take so long. */
    long bytesIn(long millis, long now) {
        age(now);
        return (long) (recentBytes * millis / MEAN_LIFE_MILLIS);
    }

    /** The geometric mean, which one very slow shard hardly moves. */
    long meanMillis() {
        return (long) StrictMath.expm1(meanLogMillis);
    }

    private void age(long now) {
        if (now != agedAt && recentBytes > 0) {
            recentBytes *= StrictMath.exp((agedAt - now) / MEAN_LIFE_MILLIS);
        }
        agedAt = now;
    }
}
