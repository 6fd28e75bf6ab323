package io.idgraph.cluster.quota;

import io.idgraph.cluster.api.Allowance;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.Usage;
import io.idgraph.cluster.api.UsageSurvey;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's part in quotas and usage, both as a gateway and as a leader of shards. */
public final class Meters implements Metering {
    /** A scrape must not wait for an election. */
    private static final long SCRAPE_CALL_MILLIS = 300;

    private final Loop loop;
    private final GroupCalls groups;
    private final Directory directory;
    private final Shards shards;
    private final Leases leases;
    private final LookupCounters counters;
    private final Rankings rankings;
    private final UsageSurveys surveys;
    private final ActivitySurveys activity;

    public Meters(Loop loop, Calls calls, GroupCalls groups, Directory directory, Shards shards) {
        this.loop = loop;
        this.groups = groups;
        this.directory = directory;
        this.shards = shards;
        leases = new Leases(loop, groups, directory);
        counters = new LookupCounters(loop, groups, directory, calls.localNode());
        rankings = new Rankings(loop);
        surveys = new UsageSurveys(loop, groups);
        activity = new ActivitySurveys(calls, directory);
    }

    public void serve(Calls calls) {
        new HomeBuckets(loop, directory).serve(calls, shards);
        new LookupLedger(loop, shards, rankings, counters).serve(calls);
        rankings.serve(calls, shards);
        surveys.serve(calls, shards);
    }

    /** The reports for placement also say which tenants may be the busiest. */
    public ShardLoad noting(ShardLoad load) {
        rankings.noteLoad(load);
        return load;
    }

    @Override
    public boolean limitsAnyWrites() {
        return directory.hasWriteQuota();
    }

    @Override
    public @Nullable Allowance events(TenantEntry tenant) {
        return tenant.quota().limitsWrites() ? leases.of(tenant, Rate.EVENTS) : null;
    }

    @Override
    public @Nullable Allowance lookups(TenantEntry tenant) {
        return tenant.quota().lookupsPerSecond() == Quota.UNLIMITED ? null : leases.of(tenant, Rate.LOOKUPS);
    }

    @Override
    public IntConsumer lookupCounter(TenantEntry tenant) {
        return counters.of(tenant.id());
    }

    @Override
    public CompletableFuture<QuotaSet> setQuota(TenantEntry tenant, Quota change, TimeLimit limit) {
        return directory.setQuota(tenant.id(), change, limit).thenApply(unconfirmed -> {
            TenantEntry changed = directory.cachedTenant(tenant.id());
            if (changed == null) {
                throw new ServiceException(Failure.UNAVAILABLE, "the tenant has just been deleted or replaced");
            }
            return new QuotaSet(changed.quota(), unconfirmed);
        });
    }

    @Override
    public CompletableFuture<UsageSurvey> usage(TimeLimit limit) {
        return surveys.ask(directory.shards(), List.of(), loop.millis() + limit.millisLeft() * 3 / 4);
    }

    @Override
    public CompletableFuture<Activity> activity() {
        return activity.ask();
    }

    @Override
    public void reportActivity(Supplier<CompletableFuture<String>> source) {
        activity.answerWith(source);
    }

    @Override
    public CompletableFuture<Map<String, Usage>> busiest() {
        List<Rankings.Score> scores = new ArrayList<>();
        return Futures.allEnded(shards.all().stream()
                        .map(shard -> groups.toLeader(
                                        shard.id(),
                                        Method.RANK_TENANTS,
                                        new ByteWriter().varint(shard.id()),
                                        loop.millis() + SCRAPE_CALL_MILLIS)
                                .thenAccept(in -> scores.addAll(in.list(Rankings.Score::read))))
                        .toList())
                .thenCompose(_ -> usageOf(Rankings.Score.highest(scores.stream()).stream()
                        .flatMap(score -> Stream.ofNullable(directory.cachedTenant(score.tenant())))
                        .distinct()
                        .toList()));
    }

    private CompletableFuture<Map<String, Usage>> usageOf(List<TenantEntry> tenants) {
        List<Integer> theirShards = tenants.stream()
                .flatMap(tenant ->
                        Stream.concat(Stream.of(tenant.home(), tenant.wantedHome()), tenant.wantedShards().stream()))
                .distinct()
                .toList();
        return surveys.ask(theirShards, tenants, loop.millis() + SCRAPE_CALL_MILLIS)
                .thenApply(survey -> survey.byName(tenants));
    }
}
