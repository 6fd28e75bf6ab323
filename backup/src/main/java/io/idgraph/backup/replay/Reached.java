package io.idgraph.backup.replay;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a stand-in has got.
 *
 * @param position 0 until it has a home
 * @param policy null until then
 */
record Reached(long position, @Nullable Policy policy) {
    static Reached of(Optional<HomeReplica> home) {
        return home.map(here ->
                        new Reached(here.rules().position(), here.rules().policy()))
                .orElse(new Reached(0, null));
    }

    static Reached read(ByteReader in) {
        return new Reached(in.varint(), in.optional(Policy::read));
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.varint(position).optional(policy, Policy::writeTo);
    }
}
