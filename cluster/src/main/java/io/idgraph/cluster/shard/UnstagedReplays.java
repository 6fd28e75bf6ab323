package io.idgraph.cluster.shard;

/** Up to 0.3.0 a replay logged no {@link StandInStage}, but its last entry leapt past the tenant that it was read from. */
final class UnstagedReplays {
    private UnstagedReplays() {}

    static boolean isUnfinished(TenantReplica tenant, Shard shard) {
        if (!tenant.mayBeOldReplay()) {
            return false;
        }
        for (TenantReplica source : shard.tenantsSetAside()) {
            if (source.isSetAsideForGood()
                    && source.ref().seed() == tenant.ref().seed()
                    && source.ref().id() < tenant.ref().id()
                    && rank(source, shard) >= rank(tenant, shard)) {
                return true;
            }
        }
        return false;
    }

    private static long rank(TenantReplica tenant, Shard shard) {
        return tenant.ownership().standing(shard.id()).position();
    }
}
