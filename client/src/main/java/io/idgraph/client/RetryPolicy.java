package io.idgraph.client;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How long a client keeps trying.
 *
 * @param timeout for one attempt
 * @param retryFor for all attempts; zero for a single one
 */
record RetryPolicy(Duration timeout, Duration retryFor, Consumer<IdgraphException> onRetry) {
    boolean allowsRetries() {
        return !retryFor.isZero();
    }

    /** For a call that begins now. Its own limit, if it has one, comes before the client's. */
    Deadline deadline(@Nullable Duration ownLimit) {
        return Deadline.in(ownLimit != null ? ownLimit : allowsRetries() ? retryFor : timeout);
    }
}
