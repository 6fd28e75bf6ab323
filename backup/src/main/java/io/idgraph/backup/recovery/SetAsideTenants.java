package io.idgraph.backup.recovery;

import io.idgraph.cluster.deletion.HomeEnds;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.List;

/** Tells the operator of this node's tenants that are set aside. */
public record SetAsideTenants(LeaderContext context, Shards shards) {
    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        for (Shard shard : shards.all()) {
            for (TenantReplica tenant : shard.tenantsSetAside()) {
                TenantEntry entry =
                        context.directory().cachedTenant(tenant.ref().id());
                if (entry != null
                        && !entry.isStandIn()
                        && !HomeEnds.hasEnded(tenant)
                        && (!tenant.isDropped() || needs(entry, shard.id()))) {
                    problems.add(new Problem(
                            "tenant_set_aside",
                            "tenant %s is set aside on shard %d, since %s. Run: idgraph tenant recover %s"
                                    .formatted(entry.name(), shard.id(), tenant.whySetAside(), entry.name())));
                }
            }
        }
        return problems;
    }

    /** A tenant that has its name back may have been freed on a shard which it came to only after the backup. */
    private static boolean needs(TenantEntry tenant, int shard) {
        return tenant.home() == shard
                || tenant.wantedHome() == shard
                || tenant.wantedShards().contains(shard);
    }
}
