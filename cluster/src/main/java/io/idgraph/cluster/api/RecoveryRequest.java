package io.idgraph.cluster.api;

import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the operator allows a tenant's recovery.
 *
 * @param discards whether to empty the tenant, and keep only its policy and keys
 * @param acceptsLoss whether it may end before positions that were given out
 * @param freesFirst whether to free its records before it is rebuilt from the archive, for nodes that cannot hold it twice
 * @param policyIfLost needed only to discard a tenant whose policy no shard knows
 * @param acceptsLostErasures whether it may come back with people whose erasure can no longer be read
 */
public record RecoveryRequest(
        boolean discards,
        boolean acceptsLoss,
        boolean freesFirst,
        @Nullable PolicyChange policyIfLost,
        boolean acceptsLostErasures) {
    public static final RecoveryRequest EXACT = new RecoveryRequest(false, false, false, null);
    public static final RecoveryRequest WITH_LOSS = new RecoveryRequest(false, true, false, null);
    public static final RecoveryRequest DISCARD = new RecoveryRequest(true, false, false, null);

    public RecoveryRequest {
        acceptsLoss |= acceptsLostErasures;
    }

    public RecoveryRequest(
            boolean discards, boolean acceptsLoss, boolean freesFirst, @Nullable PolicyChange policyIfLost) {
        this(discards, acceptsLoss, freesFirst, policyIfLost, false);
    }

    public RecoveryRequest acceptingLostErasures() {
        return new RecoveryRequest(discards, true, freesFirst, policyIfLost, true);
    }

    public static RecoveryRequest read(ByteReader in) {
        return new RecoveryRequest(
                in.bool(), in.bool(), in.bool(), in.optional(PolicyChange::read), in.hasMore() && in.bool());
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.bool(discards)
                .bool(acceptsLoss)
                .bool(freesFirst)
                .optional(
                        policyIfLost,
                        (policy, to) -> policy.under(Editions.COMMON).writeTo(to));
        return acceptsLostErasures ? out.bool(true) : out;
    }
}
