package io.idgraph.cluster.quota;

import io.idgraph.cluster.quota.QuotaMessages.ReportLookupRanges;
import io.idgraph.cluster.quota.QuotaMessages.ReportLookups;
import io.idgraph.cluster.quota.QuotaMessages.TenantLookups;
import io.idgraph.cluster.shard.Commands.CountLookups;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.CountedLookups;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Feature;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Gathers all loops' counts of lookups at a shard's leader, and logs each tenant's sum now and then. */
final class LookupLedger {
    /** How long a report without numbers may be sent again. */
    static final long REPORT_MILLIS_MAX = 5_000;

    private static final long LOG_MILLIS = 5_000;

    private final Loop loop;
    private final Shards shards;
    private final Rankings rankings;
    private final LookupCounters counters;

    /** By shard and tenant. */
    private final Map<Integer, Map<Integer, Unlogged>> unlogged = new HashMap<>();

    private final Set<Long> recentReports = new HashSet<>();

    private static final class Unlogged {
        /** Each loop's latest, which has all that the home lacks of its earlier ones. */
        final Map<Long, CountedLookups.Range> byReporter = new LinkedHashMap<>();

        long unnumbered;
    }

    LookupLedger(Loop loop, Shards shards, Rankings rankings, LookupCounters counters) {
        this.counters = counters;
        this.loop = loop;
        this.shards = shards;
        this.rankings = rankings;
    }

    void serve(Calls calls) {
        calls.serve(Method.REPORT_LOOKUP_RANGES, (_, in) -> {
            var report = ReportLookupRanges.read(in);
            Shard shard = shards.leader(report.shard());
            var reply = new ByteWriter();
            report.ranges().forEach(of -> reply.varint(take(shard, of.tenant(), of.range())));
            return CompletableFuture.completedFuture(reply);
        });
        calls.serve(Method.REPORT_LOOKUPS, (_, in) -> {
            var report = ReportLookups.read(in);
            int shard = shards.leader(report.shard()).id();
            long id = report.id();
            if (recentReports.add(id)) {
                loop.schedule(2 * REPORT_MILLIS_MAX, () -> recentReports.remove(id));
                for (TenantLookups count : report.counts()) {
                    unloggedOf(shard, count.tenant()).unnumbered += count.lookups();
                }
            }
            return CompletableFuture.completedFuture(new ByteWriter(0));
        });
    }

    /** Gives how many of them are counted already. Their reporter keeps the others until it hears that of them too. */
    private long take(Shard shard, int tenantId, CountedLookups.Range range) {
        TenantReplica tenant = shard.tenant(tenantId);
        HomeReplica home = tenant == null ? null : tenant.ownership().active();
        if (home == null || !Feature.NUMBERED_LOOKUPS.isOnAt(shard.level())) {
            return 0;
        }
        long counted = home.countedLookups().countedOf(range);
        if (counted < range.count()) {
            unloggedOf(shard.id(), tenantId).byReporter.put(range.reporter(), range);
        }
        return counted;
    }

    private Unlogged unloggedOf(int shard, int tenant) {
        return unlogged.computeIfAbsent(shard, _ -> {
                    loop.schedule(LOG_MILLIS, () -> log(shard));
                    return new LinkedHashMap<>();
                })
                .computeIfAbsent(tenant, _ -> new Unlogged());
    }

    private void log(int shardId) {
        Map<Integer, Unlogged> sums = Objects.requireNonNull(unlogged.remove(shardId));
        int[] tenants = sums.keySet().stream().mapToInt(Integer::intValue).toArray();
        rankings.noteLookups(shardId, tenants);
        Futures.detach(ShortTasks.forEach(loop, tenants, id -> {
            Unlogged sum = Objects.requireNonNull(sums.get(id));
            Futures.whenDone(Futures.attempt(() -> log(shardId, id, sum)), (_, error) -> {
                if (error != null
                        && (error.failure() == Failure.TRY_OTHER_NODE || error.failure() == Failure.HOME_MOVED)) {
                    // It was not logged, so it goes to the new leader or home with this loop's next report.
                    counters.of(id).accept((int) Math.min(sum.unnumbered, Integer.MAX_VALUE));
                }
            });
        }));
    }

    private CompletableFuture<List<Outcomes>> log(int shardId, int tenantId, Unlogged sum) {
        Shard shard = shards.leader(shardId);
        TenantReplica tenant = shard.tenant(tenantId);
        if (tenant == null || tenant.ownership().active() == null) {
            throw ServiceException.tryOtherNode();
        }
        return shard.propose(
                new CountLookups(sum.unnumbered, List.copyOf(sum.byReporter.values())).commandFor(tenant.ref()));
    }
}
