package io.idgraph.cluster.read;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/**
 * Tells another node where this node's home replicas are, and how long ago each lacked nothing committed. It answers at
 * once, so one tenant's trouble holds up no other.
 */
public record Publisher(Loop loop, Shards shards) {
    /** What is said of one tenant. The age and a publication follow {@link #SPREAD}. */
    public enum Reply {
        UNKNOWN,
        WHOLE,
        SPREAD
    }

    public void serve(Calls calls) {
        calls.serve(Method.PUBLISH, (_, in) -> {
            var out = new ByteWriter();
            for (int left = in.count(); left > 0; left--) {
                publish(Address.read(in), in.zigzag(), out);
            }
            return CompletableFuture.completedFuture(out);
        });
    }

    private void publish(Address address, long placedEpochKnown, ByteWriter out) {
        Shard shard = shards.replicaIfAny(address.shard());
        TenantReplica tenant = shard == null ? null : shard.tenant(address.tenant());
        HomeReplica home = tenant == null ? null : tenant.ownership().active();
        if (shard == null || tenant == null || home == null || !shard.isFresh(tenant)) {
            out.constant(Reply.UNKNOWN);
        } else if (home.isWhole()) {
            out.constant(Reply.WHOLE);
        } else {
            long freshAt = tenant.freshAt(shard.logFreshAt());
            out.constant(Reply.SPREAD).varint(loop.millis() - freshAt);
            home.publish(tenant.isBetweenChanges() ? home.view() : home.viewBeforeEpoch())
                    .writeTo(out, placedEpochKnown);
        }
    }
}
