package io.idgraph.testkit.load;

import io.idgraph.testkit.traffic.Traffic;
import java.time.Duration;

/**
 * One stretch of traffic. It ends when the batches or the time run out.
 *
 * @param eventsPerSecond a fixed rate, or 0 to send each batch as soon as a sender is free
 * @param probesPerSecond single lookups, sent meanwhile at a fixed rate to time them
 */
public record Load(Traffic traffic, BatchOrder order, double eventsPerSecond, double probesPerSecond, Duration limit) {
    public static final Duration NO_LIMIT = Duration.ofDays(365);

    /** Every batch, as fast as the cluster takes them. */
    public static Load all(Traffic traffic) {
        return new Load(traffic, BatchOrder.counting(0, traffic.size(), 1), 0, 0, NO_LIMIT);
    }
}
