package io.idgraph.testkit.load;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** What the senders of one run counted and timed. Times are in nanoseconds. */
public final class Measurement {
    private static final int SIGNIFICANT_DIGITS = 3;

    public final LongAdder events = new LongAdder();
    public final LongAdder lookups = new LongAdder();
    public final LongAdder overloadedAttempts = new LongAdder();
    public final LongAdder failedAttempts = new LongAdder();
    public final Histogram acknowledgments = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    public final Histogram singleLookups = new ConcurrentHistogram(SIGNIFICANT_DIGITS);
    public final Histogram batchLookups = new ConcurrentHistogram(SIGNIFICANT_DIGITS);

    /** The longest that a batch took from its first attempt, leaving out its wait for a free sender. */
    public final LongAccumulator longestWrite = new LongAccumulator(Math::max, 0);

    private final long startNanos = System.nanoTime();
    private final LongAccumulator lastAcknowledgmentNanos = new LongAccumulator(Math::max, startNanos + 1);

    void acknowledged(int eventCount, long dueNanos, long sentNanos, long nowNanos) {
        events.add(eventCount);
        acknowledgments.recordValue(nowNanos - dueNanos);
        longestWrite.accumulate(nowNanos - sentNanos);
        lastAcknowledgmentNanos.accumulate(nowNanos);
    }

    public double seconds() {
        return (lastAcknowledgmentNanos.get() - startNanos) / 1e9;
    }

    public long eventsPerSecond() {
        return Math.round(events.sum() / seconds());
    }

    public static double millisAt(Histogram latencies, double percentile) {
        return Math.round(latencies.getValueAtPercentile(percentile) / 1e4) / 100.0;
    }
}
