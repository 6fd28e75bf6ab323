package io.idgraph.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A request, with where it may go and how long it may take.
 *
 * @param nodeWaitMax for a request that takes a {@code timeout}, the longest that a node should hold it
 * @param expires whether an attempt that comes late could undo a later call, so that it must say when it was sent
 */
record RoutedCall<T>(
        Router.Way way,
        Request request,
        Http.BodyReader<T> handler,
        Deadline deadline,
        @Nullable Duration nodeWaitMax,
        boolean expires) {
    /** How long a node holds a request unless it is told otherwise. */
    static final Duration NODE_WAIT = Duration.ofSeconds(7);

    /** The rest of an attempt's time is for the answer's way back. */
    private static final double NODE_SHARE = 0.8;

    RoutedCall(
            Router.Way way,
            Request request,
            Http.BodyReader<T> handler,
            Deadline deadline,
            @Nullable Duration nodeWaitMax) {
        this(way, request, handler, deadline, nodeWaitMax, request.isAdministrative() || request.mayPostDecisions());
    }

    /** The same call, for a request that may hold an operator's events. */
    RoutedCall<T> ofDecisions() {
        return new RoutedCall<>(way, request, handler, deadline, nodeWaitMax, expires || request.postsEvents());
    }

    RoutedCall<T> with(Request other, Deadline otherDeadline) {
        return new RoutedCall<>(way, other, handler, otherDeadline, nodeWaitMax, expires);
    }

    /** A reader of history can go no further until it has its page, and a single change may fill many megabytes. */
    Deadline downloadDeadline() {
        return request.readsHistory() ? Deadline.never() : deadline;
    }

    /** A node that outwaits its client answers nobody, not even for the tenants that it could serve. */
    Request requestUntil(Deadline attemptEnd) {
        if (nodeWaitMax == null) {
            return request;
        }
        long share =
                (long) (NODE_SHARE * Duration.ofNanos(attemptEnd.nanosLeft()).toMillis());
        long millis = Math.max(1, Math.min(nodeWaitMax.toMillis(), share));
        return request.with("timeout", millis < NODE_WAIT.toMillis() ? millis : null);
    }
}
