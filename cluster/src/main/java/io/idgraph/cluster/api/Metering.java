package io.idgraph.cluster.api;

import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Quotas and usage, as the HTTP layer needs them. Call the methods that give futures on the loop, and the others anywhere. */
public interface Metering {
    /** If not, {@link #events} is null for every tenant. */
    boolean limitsAnyWrites();

    /** For batches with links. Null if the entry's quota does not limit those. */
    @Nullable
    Allowance events(TenantEntry tenant);

    /** Null if the entry's quota does not limit them. */
    @Nullable
    Allowance lookups(TenantEntry tenant);

    /** Takes the number of lookups that were answered. It may be kept. */
    IntConsumer lookupCounter(TenantEntry tenant);

    /** A quota as it is after a change, and the nodes that may still go by the old one. */
    record QuotaSet(Quota quota, List<String> unconfirmedNodes) {}

    CompletableFuture<QuotaSet> setQuota(TenantEntry tenant, Quota change, TimeLimit limit);

    /** Asks every shard. Never fails. */
    CompletableFuture<UsageSurvey> usage(TimeLimit limit);

    /** The nodes' own accounts of what they have done, each a JSON object, and the nodes that gave none. */
    record Activity(SortedMap<String, String> byNode, List<String> missingNodes) {}

    /** Never fails. Below level 3 it asks only this node. */
    CompletableFuture<Activity> activity();

    /** Sets where this node's account comes from. Its futures must complete on the loop. */
    void reportActivity(Supplier<CompletableFuture<String>> source);

    /** By name, the busiest of the tenants whose homes have a replica on this loop. Never fails, and waits only briefly. */
    CompletableFuture<Map<String, Usage>> busiest();
}
