package io.idgraph.cluster.read;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.RecentEpochs.DatedView;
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
    /**
     * No lookup's {@code as_of} is below a publication, so one that the slices lack makes all lookups wait. For this long an
     * epoch that may be undelivered is left out. With an older view the asker would take this replica for one that lags.
     */
    private static final long DELIVERY_MILLIS_MAX = 1_900;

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
            DatedView given = home.recent().oldestView(loop.millis() - DELIVERY_MILLIS_MAX);
            if (given == null) {
                given = new DatedView(
                        tenant.isBetweenChanges() ? home.view() : home.viewBeforeEpoch(),
                        tenant.freshAt(shard.logFreshAt()));
            }
            out.constant(Reply.SPREAD).varint(loop.millis() - given.freshAt());
            home.publish(given.view()).writeTo(out, placedEpochKnown);
        }
    }
}
