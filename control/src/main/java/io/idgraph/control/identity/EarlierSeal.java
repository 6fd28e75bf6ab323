package io.idgraph.control.identity;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A seal that a later mark has replaced. A node that took its plan has another cluster's ID than one that was named in
 * it and never heard so, and only these show that the two belong together.
 */
record EarlierSeal(Seal seal, @Nullable RestorePlan plan) {
    static EarlierSeal read(ByteReader in) {
        return new EarlierSeal(Seal.read(in), in.optional(RestorePlan::read));
    }

    void writeTo(ByteWriter out) {
        out.add(seal::writeTo).optional(plan, RestorePlan::writeTo);
    }

    /** Without the plan a node cannot tell whether it was left out. Its peer can, and objects then. */
    boolean wentWith(String peer, Seal theirs) {
        return seal.gathersWith(theirs) && (plan == null || plan.names(peer, theirs));
    }
}
