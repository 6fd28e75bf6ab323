package io.idgraph.cluster.recovery;

import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Where a tenant that is set aside has stopped. Its policy is null if no shard has told of it. */
public record LogEnd(long position, @Nullable Policy policy) {
    public static LogEnd read(ByteReader in) {
        return new LogEnd(in.varint(), in.optional(Policy::read));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).optional(policy, Policy::writeTo);
    }
}
