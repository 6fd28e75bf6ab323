package io.idgraph.cluster.flow;

/** The bytes that are saved in a millisecond, as a moving average over about a second. */
final class Throughput {
    private static final double MEAN_LIFE_MILLIS = 1_000;

    private double bytesPerMilli;
    private long agedAt;

    void add(long bytes, long now) {
        age(now);
        bytesPerMilli += bytes / MEAN_LIFE_MILLIS;
    }

    /** By Little's law, what is in flight while writes take so long. */
    long bytesIn(long millis, long now) {
        age(now);
        return (long) (bytesPerMilli * millis);
    }

    private void age(long now) {
        if (now != agedAt && bytesPerMilli > 0) {
            bytesPerMilli *= StrictMath.exp((agedAt - now) / MEAN_LIFE_MILLIS);
        }
        agedAt = now;
    }
}
