package io.idgraph.cluster.gateway;

import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntPredicate;

/** This node's {@link TenantReader}s, one for each tenant that has been read through it. */
final class Readers {
    /** What they share. */
    record Context(
            Loop loop,
            HomeRouter router,
            SliceQuestions questions,
            Shards shards,
            ViewRenewals renewals,
            RoundPace pace) {}

    private final Context context;
    private final Int2ObjectOpenHashMap<TenantReader> byTenant = new Int2ObjectOpenHashMap<>();

    Readers(Loop loop, Calls calls, Directory directory, HomeRouter router, SliceQuestions questions, Shards shards) {
        context = new Context(
                loop, router, questions, shards, new ViewRenewals(loop, calls, directory, router), new RoundPace(loop));
    }

    void forget(IntPredicate tenants) {
        byTenant.keySet().removeIf(tenants);
    }

    TenantReader of(TenantEntry tenant) {
        return byTenant.computeIfAbsent(tenant.id(), (int _) -> new TenantReader(context, tenant));
    }
}
