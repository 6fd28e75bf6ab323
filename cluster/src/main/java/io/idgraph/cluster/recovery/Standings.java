package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.Standing;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Method;
import java.util.Collection;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One search for a tenant's homes: on the shards that the directory names, and on their successors. */
public final class Standings {
    private final LeaderContext context;
    private final TenantEntry tenant;
    private final int ownShard;
    private final SortedMap<Integer, Standing> found = new TreeMap<>();
    private OptionalInt awaited = OptionalInt.empty();

    /** The own shard is not asked. */
    public Standings(LeaderContext context, TenantEntry tenant, int ownShard) {
        this.context = context;
        this.tenant = tenant;
        this.ownShard = ownShard;
    }

    public CompletableFuture<Collection<Standing>> gather() {
        return follow(tenant.home())
                .thenCompose(_ -> follow(tenant.wantedHome()))
                .thenApply(_ -> found.values());
    }

    /** The shard that has been asked and has not answered. */
    public OptionalInt awaited() {
        return awaited;
    }

    static CompletableFuture<Standing> ask(LeaderContext context, int shard, int tenant) {
        return context.groups()
                .toLeader(shard, Method.ASK_STANDING, new Address(shard, tenant).request(), context.deadline())
                .thenApply(Standing::read);
    }

    private CompletableFuture<Void> follow(int shard) {
        if (shard == ownShard || shard == EpochHeader.NO_SHARD || found.containsKey(shard)) {
            return CompletableFuture.completedFuture(null);
        }
        awaited = OptionalInt.of(shard);
        return ask(context, shard, tenant.id()).thenCompose(standing -> {
            awaited = OptionalInt.empty();
            found.put(shard, standing);
            return follow(standing.successor());
        });
    }
}
