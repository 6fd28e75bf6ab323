package io.idgraph.cluster.recovery;

import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far a stand-in has got.
 *
 * @param position 0 until it has a home
 * @param isCopy whether records have been copied to it
 * @param isEmpty whether it has no identifier
 * @param policy null until it has a home
 */
public record StandInProgress(
        long position,
        boolean isCopy,
        boolean isEmpty,
        @Nullable Policy policy) {
    public static StandInProgress read(ByteReader in) {
        return new StandInProgress(in.varint(), in.bool(), in.bool(), in.optional(Policy::read));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).bool(isCopy).bool(isEmpty).optional(policy, Policy::writeTo);
    }
}
