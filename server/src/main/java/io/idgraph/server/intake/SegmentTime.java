package io.idgraph.server.intake;

import static io.idgraph.server.intake.Timestamps.ABSENT;
import static io.idgraph.server.intake.Timestamps.INVALID;

import java.time.Duration;

/**
 * Chooses among a Segment event's times. The choice must be the same on every delivery, or a retry could outrank its own
 * retraction. So nothing counts that a vendor's server, which leaves receivedAt, has worked out from its own clock.
 */
final class SegmentTime {
    /** Each of the four times may have been cut to the millisecond. */
    private static final long ROUNDING_MILLIS = 2;

    /**
     * A clock this fast is not believed. One that is less so gets its events refused until their time has nearly come.
     * Without that gap, an event saved as untimed could be resent a moment later and believed.
     */
    private static final long WRONG_CLOCK_MILLIS = Duration.ofDays(30).toMillis();

    private SegmentTime() {}

    /** Takes and returns times as {@link Timestamps} gives them. */
    static long own(long timestamp, long original, long sentAt, long receivedAt) {
        if (!isTime(receivedAt)) {
            boolean isCorrected = receivedAt != ABSENT && original != ABSENT;
            return isCorrected || timestamp == ABSENT ? original : timestamp;
        }
        // RudderStack fills a missing originalTimestamp, and Segment a missing timestamp, with the time of receipt.
        long device = original == receivedAt ? ABSENT : original;
        long caller =
                timestamp == receivedAt || isCorrected(timestamp, original, sentAt, receivedAt) ? ABSENT : timestamp;
        if (isTime(device) && Math.max(device, sentAt) > receivedAt + WRONG_CLOCK_MILLIS) {
            return caller;
        }
        if (isTime(device) && isTime(caller)) {
            // A caller who sends an old event again gives the same timestamp, and the SDK a later originalTimestamp.
            return Math.min(device, caller);
        }
        return isTime(device) || caller == ABSENT ? device : caller;
    }

    /** Whether timestamp is the device's time, moved by the difference between the two clocks. */
    private static boolean isCorrected(long timestamp, long original, long sentAt, long receivedAt) {
        if (!isTime(timestamp) || !isTime(original)) {
            return false;
        }
        if (!isTime(sentAt)) {
            return original != receivedAt;
        }
        return Math.abs(timestamp - (receivedAt - (sentAt - original))) <= ROUNDING_MILLIS;
    }

    private static boolean isTime(long time) {
        return time != ABSENT && time != INVALID;
    }
}
