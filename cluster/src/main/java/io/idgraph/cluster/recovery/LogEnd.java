package io.idgraph.cluster.recovery;

import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where a tenant that is set aside has stopped.
 *
 * @param repairedBefore the position before which automatic repair had dealt with every split, or 0
 * @param policy null if no shard has told of it
 */
public record LogEnd(
        long position, long repairedBefore, @Nullable Policy policy) {
    public static LogEnd read(ByteReader in) {
        return new LogEnd(in.varint(), in.varint(), in.optional(Policy::read));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).varint(repairedBefore).optional(policy, Policy::writeTo);
    }
}
