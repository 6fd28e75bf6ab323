package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Tells the operator of this node's tenants that are set aside, and frees those that a rebuilt one has replaced. */
public record SetAsideTenants(LeaderContext context, Shards shards) {
    private static final long PERIOD_MILLIS = 5_000;

    public void start() {
        context.loop().every(PERIOD_MILLIS, () -> List.copyOf(shards.all()).forEach(this::dropReplaced));
    }

    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        for (Shard shard : shards.all()) {
            for (TenantReplica tenant : shard.tenantsSetAside()) {
                TenantEntry entry =
                        context.directory().cachedTenant(tenant.ref().id());
                if (entry != null && !entry.isStandIn()) {
                    problems.add(new Problem(
                            "tenant_set_aside",
                            "tenant %s is set aside on shard %d, since %s. Run: idgraph tenant recover %s"
                                    .formatted(entry.name(), shard.id(), tenant.whySetAside(), entry.name())));
                }
            }
        }
        return problems;
    }

    private void dropReplaced(Shard shard) {
        for (TenantReplica tenant :
                shard.group().isLeader() ? List.copyOf(shard.tenants()) : List.<TenantReplica>of()) {
            TenantRef ref = tenant.ref();
            if (!tenant.isDropped() && context.directory().isReplaced(ref.id(), ref.seed())) {
                Futures.detach(shard.propose(Command.of(Command.Kind.DROP, ref, new ByteWriter())));
            }
        }
    }
}
