package io.idgraph.cluster.home;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** The part that the home of a tenant which had been replaced has in {@link NameContests}. */
public record Predecessors(Shards shards, Sequencers sequencers) {
    enum State {
        /** It has taken an entry since its shard went back. */
        GONE_ON,
        /** Its shard has gone back, and it has taken no entry since. */
        RESTORED,
        /** Its shard has lost nothing since it was set aside. */
        SET_ASIDE
    }

    public void serve(Calls calls) {
        calls.serve(Method.ASK_PREDECESSOR, (_, in) -> {
            var address = Address.read(in);
            return withHome(shards.leader(address.shard()), address.tenant())
                    .thenApply(tenant -> new ByteWriter().constant(stateOf(tenant)));
        });
        calls.serve(Method.STOP_PREDECESSOR, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            return withHome(shard, address.tenant())
                    .thenCompose(tenant -> stop(shard, tenant))
                    .thenCompose(_ -> withHome(shard, address.tenant()))
                    .thenApply(tenant -> tenant.ownership().standing(shard.id()).writeTo(new ByteWriter()));
        });
    }

    private CompletableFuture<Void> stop(Shard shard, TenantReplica tenant) {
        String cause = "its name was to pass to a tenant that had been recovered from it";
        if (tenant.isSetAsideForGood()) {
            return CompletableFuture.completedFuture(null);
        }
        return tenant.whySetAside() != null
                ? shard.setAside(tenant.ref(), cause)
                : sequencers.of(shard, tenant).setAsideIfUnwritten(cause);
    }

    private static State stateOf(TenantReplica tenant) {
        if (tenant.ownership().require().hasPendingLeap()) {
            return State.RESTORED;
        }
        return tenant.whySetAside() == null ? State.GONE_ON : State.SET_ASIDE;
    }

    private static CompletableFuture<TenantReplica> withHome(Shard shard, int tenantId) {
        return shard.latestEvenIfSetAside(tenantId)
                .thenApply(found -> found.filter(tenant -> tenant.ownership().active() != null)
                        .orElseThrow(() -> new ServiceException(Failure.OVERTAKEN, "the home has left meanwhile")));
    }
}
