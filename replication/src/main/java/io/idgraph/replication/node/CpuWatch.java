package io.idgraph.replication.node;

import io.idgraph.platform.CpuUse;
import java.util.function.Supplier;

/** Finds out within seconds that a loop does not get the CPU that its work needs. */
public final class CpuWatch {
    /** Every other heartbeat. */
    private static final long READING_MILLIS = 450;

    /** A collection or a pause spans no more than two. */
    private static final int READINGS_TO_CONFIRM = 3;

    // A node that leads nothing looks well sooner than it is. So it counts as starved for longer, the longer it has
    // been.
    private static final long LASTS_MILLIS_PER_READING = 1_000;
    private static final long LASTS_MILLIS_MAX = 20_000;

    private static final int READINGS_WHEN_LASTING = 10;

    private final Supplier<CpuUse> meter;
    private long nextReadingAt = Long.MIN_VALUE;
    private int starvedReadings;
    private long starvedUntil = Long.MIN_VALUE;
    private boolean isLasting;

    public CpuWatch(Supplier<CpuUse> meter) {
        this.meter = meter;
    }

    public void heartbeat(long now) {
        if (now >= nextReadingAt) {
            nextReadingAt = now + READING_MILLIS;
            starvedReadings = meter.get().isPlainlyStarved() ? starvedReadings + 1 : 0;
            isLasting = isStarved(now) && (isLasting || starvedReadings >= READINGS_WHEN_LASTING);
            if (starvedReadings >= READINGS_TO_CONFIRM) {
                long millis = Math.min(LASTS_MILLIS_MAX, LASTS_MILLIS_PER_READING * starvedReadings);
                starvedUntil = Math.max(starvedUntil, now + millis);
            }
        }
    }

    public boolean isStarved(long now) {
        return now < starvedUntil;
    }

    /** Whether that has gone on for about five seconds without a break. */
    public boolean isLasting() {
        return isLasting;
    }
}
