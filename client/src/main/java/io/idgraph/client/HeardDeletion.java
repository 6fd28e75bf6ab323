package io.idgraph.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The number of the cluster's last deletion, as a node last told it. Thread-safe. */
final class HeardDeletion {
    /** A client that is writing hears it every second. */
    private static final Duration CURRENT = Duration.ofSeconds(2);

    private volatile @Nullable Long number;
    private Deadline currentUntil = Deadline.now();
    private int waitingCalls;

    /** Null if none was told. */
    @Nullable
    Long number() {
        return number;
    }

    synchronized void told(@Nullable Long told) {
        number = told;
        currentUntil = Deadline.in(CURRENT);
    }

    /**
     * For a call that will ask for it. Gives it unless the client has been idle since, and so may have missed a deletion from
     * before the call. One that is given must be followed by {@link #release}.
     */
    synchronized @Nullable Long hold() {
        if (number == null || (waitingCalls == 0 && currentUntil.hasPassed())) {
            return null;
        }
        waitingCalls++;
        return number;
    }

    synchronized void release() {
        waitingCalls--;
    }
}
