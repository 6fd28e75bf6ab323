package io.idgraph.server.api;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Submission;

/**
 * When a request's events came.
 *
 * @param isSure false if only the clocks that this node hears say so, which may all be wrong alike
 */
record ReceiptTime(long millis, boolean isSure) {
    /** The rules take an event that is further ahead of its receipt to be from a fast clock. */
    private static final long SKEW_MILLIS = 60_000;

    /** Throws a 503, which senders repeat, if a time that is not sure would decide an event's date or its refusal. */
    Submission requireDated(Submission events) {
        if (!isSure && dependOnClock(events)) {
            throw HttpError.unavailable(
                    "an event has no time, or one that is ahead of this node's, which too few of the"
                            + " cluster's clocks confirm; nothing was saved. If it cannot wait, give it a time that has passed");
        }
        return events;
    }

    /** A link has the time 0 if it came with none, or with one that seemed too far ahead. */
    private boolean dependOnClock(Submission events) {
        for (EventCursor event = events.batch().cursor(); event.next(); ) {
            if (event.is(Flags.RECEIVED)
                    || event.is(Flags.UNSURE)
                    || event.ts() == 0
                    || event.ts() > millis + SKEW_MILLIS) {
                return true;
            }
        }
        return events.remarks().stream().anyMatch(remark -> remark.refusal() == RefusalReason.FUTURE_TS);
    }
}
