package io.idgraph.server.intake;

import static io.idgraph.server.intake.Timestamps.ABSENT;
import static io.idgraph.server.intake.Timestamps.INVALID;

import io.idgraph.graph.event.Event;
import java.time.Duration;

/**
 * Chooses among a Segment event's times, which are as {@link Timestamps} gives them. The choice must be the same on every
 * delivery, or a retry could outrank its own retraction. So nothing counts that a vendor's server, which leaves receivedAt,
 * has worked out from its own clock.
 *
 * <p>A fast clock looks less so at each later delivery, and a retry can cross any line between refusing and believing it.
 * So a wide band lies before that line, in which the time is kept but {@linkplain #isUnsure cannot outrank a retraction}.
 * Beyond the band the event counts as without a time, and the one {@linkplain #atLaterDelivery that it may get} is remembered.
 *
 * @param receiptError how far the true time of receipt may be from receivedAt
 */
record SegmentTime(long timestamp, long original, long sentAt, long receivedAt, long receiptError) {
    /** Each of the four times may have been cut to the millisecond. */
    private static final long ROUNDING_MILLIS = 2;

    private static final long FAST_CLOCK_MILLIS = Duration.ofHours(6).toMillis();

    /** The time of a clock this fast is not even a mark. */
    private static final long WRONG_CLOCK_MILLIS = Event.UNSURE_AHEAD_MILLIS_MAX;

    /** More is a mistake of units, and no delivery will be so late. */
    private static final long AHEAD_MILLIS_MAX = Duration.ofDays(36_525).toMillis();

    /** A receipt in seconds would put the event's own time decades in the future, unless that is in seconds too. */
    static SegmentTime of(long timestamp, long original, long sentAt, long receivedAt) {
        return Timestamps.looksLikeSeconds(receivedAt) && !Timestamps.looksLikeSeconds(Math.max(timestamp, original))
                ? new SegmentTime(timestamp, original, sentAt, receivedAt * 1000, 999)
                : new SegmentTime(timestamp, original, sentAt, receivedAt, 0);
    }

    long own() {
        return choose(WRONG_CLOCK_MILLIS);
    }

    /** What {@link #own} gives once the time of receipt has caught up with the sender's clock. */
    long atLaterDelivery() {
        return choose(AHEAD_MILLIS_MAX);
    }

    private long choose(long deviceAheadMax) {
        if (!isTime(receivedAt)) {
            boolean isCorrected = receivedAt != ABSENT && original != ABSENT;
            return isCorrected || timestamp == ABSENT ? original : timestamp;
        }
        if (original == INVALID) {
            // The vendor may have read it, and shifted timestamp.
            return ABSENT;
        }
        // RudderStack fills a missing originalTimestamp, and Segment a missing timestamp, with the time of receipt.
        long device = isReceipt(original) ? ABSENT : original;
        long caller = isReceipt(timestamp) || isCorrected() ? ABSENT : timestamp;
        if (isTime(device) && Math.max(device, sentAt) > receivedAt + deviceAheadMax) {
            return caller;
        }
        if (isTime(device) && isTime(caller)) {
            // A caller who sends an old event again gives the same timestamp, and the SDK a later originalTimestamp.
            return Math.min(device, caller);
        }
        return isTime(device) ? device : caller;
    }

    boolean isFromWrongClock(long nowMillis) {
        return own() > receipt(nowMillis) + WRONG_CLOCK_MILLIS;
    }

    boolean isBeyondAnyClock(long nowMillis) {
        return own() > receipt(nowMillis) + AHEAD_MILLIS_MAX;
    }

    boolean isUnsure(long nowMillis) {
        long ts = own();
        // Earlier releases dropped or refused a time beside a receipt in seconds, and a retraction may have followed.
        if (receiptError > 0 && ts > receivedAt) {
            return true;
        }
        // A caller's timestamp just before the device's time only looks corrected. A delivery from a wrong clock took
        // it.
        if (ts == original && isTime(timestamp) && timestamp < ts && ts - timestamp <= ROUNDING_MILLIS) {
            return true;
        }
        // A timestamp after the device's time is by that clock too. It is chosen only while the clock shows as wrong,
        // so it is not the time that was remembered.
        boolean isAfterDevice = isTime(original) && !isReceipt(original) && ts > original;
        boolean isBySendersClock = ts == original || isAfterDevice || receivedAt == ABSENT;
        return (isBySendersClock ? Math.max(ts, sentAt) : ts) > receipt(nowMillis) + FAST_CLOCK_MILLIS;
    }

    /** By today's date alone the same archive would be doubted in one import, and believed in the next. */
    private long receipt(long nowMillis) {
        return isTime(receivedAt) ? Math.min(receivedAt, nowMillis) : nowMillis;
    }

    /** Whether timestamp is the device's time, moved by the difference between the two clocks. */
    private boolean isCorrected() {
        if (!isTime(timestamp) || !isTime(original)) {
            return false;
        }
        if (!isTime(sentAt)) {
            return !isReceipt(original);
        }
        return Math.abs(timestamp - (receivedAt - (sentAt - original))) <= ROUNDING_MILLIS + receiptError;
    }

    private boolean isReceipt(long time) {
        return isTime(time) && Math.abs(time - receivedAt) <= receiptError;
    }

    private static boolean isTime(long time) {
        return time != ABSENT && time != INVALID;
    }
}
