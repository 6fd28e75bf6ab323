package io.idgraph.client;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What the attempts at one change, or at a writer's events, leave to the next. One thread at a time may use it. */
final class Attempts {
    /** @param lastDeletion the number of a deletion that came before it, as did all with lower ones */
    private record First(Moment at, long lastDeletion) {}

    /** The cluster's last deletion, as a node lately told it along with its time. */
    record Heard(long lastDeletion, OptionalLong clusterLead) {}

    private @Nullable First first;
    private @Nullable IdgraphException doubt;
    private @Nullable String requestId;

    /** For a request that these share. They must have the same {@link #lastDeletion}. */
    static Attempts shared(List<Attempts> parts) {
        Attempts shared = new Attempts();
        for (Attempts part : parts) {
            if (part.first != null
                    && (shared.first == null
                            || part.first
                                    .at()
                                    .monotonic()
                                    .isBefore(shared.first.at().monotonic()))) {
                shared.first = part.first;
            }
        }
        return shared;
    }

    /** Takes over what a shared request has found out. */
    void learnFrom(Attempts shared) {
        if (shared.first != null) {
            first = new First(first == null ? shared.first.at() : first.at(), shared.first.lastDeletion());
        }
        doubt = shared.doubt == null ? doubt : shared.doubt;
    }

    /** Null before the first attempt, and if the cluster does not number its deletions. */
    @Nullable
    Long lastDeletion() {
        return first == null ? null : first.lastDeletion();
    }

    /** The request for an attempt that begins now. */
    Request next(Request request, @Nullable Heard heard) {
        Long before = lastDeletion();
        if (first == null && heard != null) {
            first = new First(Moment.ago(Duration.ZERO, heard.clusterLead()), heard.lastDeletion());
            requestId = request.createsKey() ? UUID.randomUUID().toString() : null;
        }
        Request named = requestId == null ? request : request.withFieldIfAbsent("request_id", requestId);
        return request.changesTenantsByName() ? named.with("last_deletion", before) : named;
    }

    /**
     * What the client had heard may have been out of date. Says whether the failure is only about a deletion that came before the
     * first attempt, which the next will then pass.
     */
    boolean passEarlierDeletion(IdgraphException failure) {
        IdgraphException.Deletion deletion = failure.deletion();
        if (first == null
                || deletion == null
                || deletion.number() <= first.lastDeletion()
                || !deletion.knownSince().isSurelyBefore(first.at())) {
            return false;
        }
        first = new First(first.at(), deletion.number());
        return true;
    }

    void failed(IdgraphException failure) {
        doubt = failure.mayHaveActed() ? failure : doubt;
    }

    /** How to end after this failure. A refusal alone would say that nothing was saved. */
    IdgraphException outcome(IdgraphException last) {
        return doubt != null && last.saysNothingWasSaved() ? doubt.beside(last) : last;
    }
}
