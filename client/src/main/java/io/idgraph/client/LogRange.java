package io.idgraph.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Some entries of a log, ends included.
 *
 * @param byTime whether the ends are times of receipt, in epoch milliseconds, in place of positions
 * @param keyId if not null, only the entries that this key sent
 */
public record LogRange(
        long from, long to, boolean byTime, @Nullable String keyId) {
    public LogRange {
        if (from < 0 || to < from) {
            throw new IllegalArgumentException("a range must not be negative, nor end before it begins");
        }
    }

    public static LogRange ofPositions(long from, long to) {
        return new LogRange(from, to, false, null);
    }

    public static LogRange receivedBetween(Instant from, Instant to) {
        return new LogRange(from.toEpochMilli(), to.toEpochMilli(), true, null);
    }

    public LogRange sentWith(@Nullable String key) {
        return new LogRange(from, to, byTime, key);
    }
}
