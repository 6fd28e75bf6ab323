package io.idgraph.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** How long a request may ask a node to wait, if a proxy cuts longer ones. Thread-safe. */
final class LongPolls {
    private static final Duration SHORTEST = Duration.ofSeconds(1);

    /** A node's end looks like a cut too. */
    private static final Duration REMEMBERED = Duration.ofMinutes(10);

    private record Limit(Duration longest, Deadline until) {}

    private volatile Limit limit = new Limit(SHORTEST, Deadline.now());

    Request fitted(Request request) {
        Limit known = limit;
        return request.longPoll().compareTo(known.longest()) > 0
                        && !known.until().hasPassed()
                ? request.waitingOnly(known.longest())
                : request;
    }

    /** Gives the time that the attempt waited as it was asked to, if it seems to have been cut for that, or else zero. */
    Duration waitCutShort(Request sent, IdgraphException failure, Duration took) {
        Duration waited = Collections.min(List.of(took, sent.longPoll()));
        if (waited.compareTo(SHORTEST) <= 0 || !(failure.mayStillArrive() || failure.status() == 408)) {
            return Duration.ZERO;
        }
        limit = new Limit(Duration.ofSeconds(Math.max(1, waited.toSeconds() / 2)), Deadline.in(REMEMBERED));
        return waited;
    }
}
