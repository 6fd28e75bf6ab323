package io.idgraph.server.api;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Submission;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;

/**
 * When a request's events came.
 *
 * @param isSure false if only this node's clock says so, or only those that it hears, which may all be wrong alike
 */
record ReceiptTime(long millis, boolean isSure) {
    /** The rules take an event that is further ahead of its receipt to be from a fast clock. */
    private static final long SKEW_MILLIS = 60_000;

    /** They cannot wait, and with a time that is too late they only keep apart for longer. */
    private static final Set<Op> URGENT = EnumSet.of(Op.ERASE, Op.UNLINK, Op.BLOCK);

    Origin originOf(Call call) {
        return Objects.requireNonNull(call.caller()).at(isSure ? millis : Origin.UNDATED);
    }

    /** Throws a 503, which senders repeat. A clock that is not sure can neither date an event nor tell that its sender's is fast. */
    Submission requireDated(Submission events) {
        if (!isSure && needTheClock(events)) {
            throw HttpError.unavailable(
                    "too few of the cluster's clocks confirm this node's; nothing was saved. Until they do,"
                            + " it takes only an erase, unlink or block with a time that has passed");
        }
        return events;
    }

    private boolean needTheClock(Submission events) {
        for (EventCursor event = events.batch().cursor(); event.next(); ) {
            if (!URGENT.contains(event.op()) || event.is(Flags.RECEIVED) || event.ts() > millis + SKEW_MILLIS) {
                return true;
            }
        }
        return events.remarks().stream().anyMatch(remark -> remark.refusal() == RefusalReason.FUTURE_TS);
    }
}
