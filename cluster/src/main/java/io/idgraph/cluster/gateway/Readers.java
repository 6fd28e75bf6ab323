package io.idgraph.cluster.gateway;

import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** This node's {@link TenantReader}s, one for each tenant that has been read through it. */
final class Readers {
    /** What they share. */
    record Context(
            Loop loop,
            HomeRouter router,
            SliceQuestions questions,
            Shards shards,
            ViewRenewals renewals,
            RoundPace pace,
            ReadRounds rounds,
            ReadLines forNewest,
            ReadLines forPositions,
            ReadLines toSlices,
            WindowKeeper keeper,
            Directory directory,
            LookupBatch loopsBatch) {}

    private final Context context;
    private final Map<Integer, TenantReader> byTenant = new ConcurrentHashMap<>();

    Readers(
            Loop loop,
            GroupCommit beat,
            Calls calls,
            Directory directory,
            HomeRouter router,
            SliceQuestions questions,
            Shards shards) {
        var pace = new RoundPace(loop, beat);
        context = new Context(
                loop,
                router,
                questions,
                shards,
                new ViewRenewals(loop, calls, directory, router),
                pace,
                new ReadRounds(loop, calls, directory, shards, pace),
                new ReadLines(loop),
                new ReadLines(loop),
                new ReadLines(loop),
                new WindowKeeper(loop),
                directory,
                new LookupBatch());
    }

    long sharedQuestions() {
        return context.pace().questions();
    }

    TenantReader of(TenantEntry tenant) {
        return byTenant.computeIfAbsent(tenant.id(), _ -> new TenantReader(context, tenant));
    }

    /** Any thread. */
    @Nullable
    TenantReader existing(TenantEntry tenant) {
        return byTenant.get(tenant.id());
    }
}
