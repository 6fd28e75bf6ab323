package io.idgraph.cluster.recovery;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.List;

/** Tells the operator of this node's tenants that are set aside. */
public record SetAsideTenants(Directory directory, Shards shards) {

    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        for (Shard shard : shards.all()) {
            for (TenantReplica tenant : shard.tenantsSetAside()) {
                TenantEntry entry = directory.cachedTenant(tenant.ref().id());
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
}
