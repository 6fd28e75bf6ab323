package io.idgraph.cluster.quota;

import io.idgraph.cluster.api.Usage;
import io.idgraph.cluster.api.UsageSurvey;
import io.idgraph.cluster.api.UsageSurvey.Role;
import io.idgraph.cluster.quota.QuotaMessages.SurveyUsage;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks shards' leaders what their tenants use. Each first runs all that is committed, so no count ever falls. */
record UsageSurveys(Loop loop, GroupCalls groups) {
    private static final long CATCH_UP_MILLIS = 2_000;

    void serve(Calls calls, Shards shards) {
        calls.serve(Method.SURVEY_USAGE, (_, in) -> {
            var request = SurveyUsage.read(in);
            Shard shard = shards.leader(request.shard());
            int[] named = request.tenants().stream().mapToInt(Integer::intValue).toArray();
            return shard.group()
                    .readBarrier()
                    .thenCompose(_ -> answer(shard, named.length == 0 ? shard.tenantIds() : named));
        });
    }

    /** With no tenant named, it is of all. */
    CompletableFuture<UsageSurvey> ask(List<Integer> shards, List<TenantEntry> tenants, long deadline) {
        var survey = new UsageSurvey(new ArrayList<>(), new HashSet<>());
        List<Integer> ids = tenants.stream().map(TenantEntry::id).toList();
        return Futures.all(shards.stream()
                        .map(shard -> groups.toLeader(
                                        shard, Method.SURVEY_USAGE, new SurveyUsage(shard, ids).encode(), deadline)
                                .handle((answer, thrown) -> thrown == null
                                        ? survey.answers().add(answer)
                                        : survey.silentShards().add(shard)))
                        .toList())
                .thenApply(_ -> survey);
    }

    private CompletableFuture<ByteWriter> answer(Shard shard, int[] tenants) {
        var out = new ByteWriter();
        List<CompletableFuture<?>> behind = new ArrayList<>();
        return ShortTasks.forEach(loop, tenants, id -> {
                    TenantReplica tenant = shard.isRunning() ? shard.tenant(id) : null;
                    if (tenant != null && tenant.hasWork()) {
                        behind.add(tenant.catchesUpWithin(CATCH_UP_MILLIS)
                                .thenAccept(inTime -> write(tenant, inTime, out)));
                    } else if (tenant != null) {
                        write(tenant, true, out);
                    }
                })
                .thenCompose(_ -> Futures.allEnded(behind))
                .thenApply(_ -> {
                    if (!shard.isRunning()) {
                        throw ServiceException.tryOtherNode();
                    }
                    return out;
                });
    }

    private static void write(TenantReplica tenant, boolean isCaughtUp, ByteWriter out) {
        HomeReplica home = isCaughtUp ? tenant.ownership().activeOrLeaving() : null;
        out.varint(tenant.ref().id());
        if (home == null) {
            new Usage(0, 0, 0, 0, tenant.bytes()).writeTo(out.constant(Role.SLICE));
        } else {
            var counts = home.rules().counts();
            new Usage(
                            home.chain().events(),
                            home.chain().lookups(),
                            counts.identifiers(),
                            counts.profiles(),
                            tenant.bytes())
                    .writeTo(out.constant(tenant.ownership().active() == null ? Role.FORMER_HOME : Role.HOME));
        }
    }
}
