package io.idgraph.client;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the attempts at one change, or at a writer's events, leave to the next. Each names the same last deletion, so all
 * that act do so on the same tenant. One thread at a time may use it.
 */
final class Attempts {
    private @Nullable Long lastDeletion;
    private int made;
    private long beganAt = Long.MAX_VALUE;
    private @Nullable IdgraphException doubt;
    private @Nullable String requestId;
    private @Nullable Duration retryAfter;

    /** For a request that these share. They must have the same {@link #lastDeletion}. */
    static Attempts shared(List<Attempts> parts) {
        Attempts shared = new Attempts();
        for (Attempts part : parts) {
            shared.lastDeletion = part.lastDeletion;
            shared.made = Math.max(shared.made, part.made);
        }
        return shared;
    }

    /** Takes over what a shared request has found out. */
    void learnFrom(Attempts shared) {
        lastDeletion = shared.lastDeletion;
        made = shared.made;
        doubt = shared.doubt == null ? doubt : shared.doubt;
    }

    /** Null before the first attempt, and if the cluster does not number its deletions. */
    @Nullable
    Long lastDeletion() {
        return lastDeletion;
    }

    /** Counts the wait so far as an attempt with this number, if there has been none. */
    void keepTo(@Nullable Long deletionHeard) {
        if (made == 0 && lastDeletion == null && deletionHeard != null) {
            lastDeletion = deletionHeard;
            made = 1;
        }
    }

    /** The request for an attempt that begins now, which is by the cluster's clock. */
    Request next(Request request, @Nullable Long deletionHeard, OptionalLong now) {
        made++;
        beganAt = now.orElse(Long.MAX_VALUE);
        if (lastDeletion == null) {
            lastDeletion = deletionHeard;
        }
        if (requestId == null && lastDeletion != null && request.createsKey()) {
            requestId = UUID.randomUUID().toString();
        }
        Request named = requestId == null ? request : request.withFieldIfAbsent("request_id", requestId);
        return request.changesTenantsByName() ? named.with("last_deletion", lastDeletion) : named;
    }

    /**
     * Whether the first attempt was refused for a deletion that the client had not heard of. If that came before it was
     * sent, no copy of it can have acted, not even a proxy's. So the next is a first one again.
     */
    boolean startOverAfter(IdgraphException failure) {
        IdgraphException.Deletion deletion = failure.deletion();
        if (made != 1
                || deletion == null
                || deletion.millis() > beganAt
                || lastDeletion == null
                || deletion.number() <= lastDeletion) {
            return false;
        }
        lastDeletion = deletion.number();
        made = 0;
        return true;
    }

    /** Their request was refused whole, and its caller does the waiting. */
    void handBack(Duration pause) {
        retryAfter = pause;
    }

    /** Null unless it was {@linkplain #handBack handed back}. */
    @Nullable
    Duration retryAfter() {
        return retryAfter;
    }

    void failed(IdgraphException failure) {
        doubt = failure.mayHaveActed() ? failure : doubt;
    }

    /** How to end after this failure. A refusal alone would say that nothing was saved. */
    IdgraphException outcome(IdgraphException last) {
        return doubt != null && last.saysNothingWasSaved() ? doubt.beside(last) : last;
    }
}
