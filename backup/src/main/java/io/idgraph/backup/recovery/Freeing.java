package io.idgraph.backup.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Frees what the shards led here have of tenants that were deleted or replaced, and of stand-ins that were given up. */
public final class Freeing {
    private static final long TICK_MILLIS = 100;
    private static final long PERIOD_MILLIS = 5_000;

    private final LeaderContext context;
    private final Shards shards;
    private int deletionsSeen;
    private long nextAt;

    public Freeing(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        nextAt = context.loop().millis() + PERIOD_MILLIS;
    }

    public void start() {
        context.loop().every(TICK_MILLIS, this::tick);
    }

    /** A deleted tenant goes at once, since a gateway that has not heard of that would still serve it. */
    private void tick() {
        int deletions = context.directory().deletions().all().size();
        if (deletions == deletionsSeen && context.loop().millis() < nextAt) {
            return;
        }
        deletionsSeen = deletions;
        nextAt = context.loop().millis() + PERIOD_MILLIS;
        if (due().findAny().isPresent()) {
            // A census may have opened, or have taken a tenant back, without this node's knowing.
            Futures.onSuccess(
                    context.directory().refresh(context.deadline()),
                    _ -> due().toList().forEach(one -> Futures.detach(one.free())));
        }
    }

    private Stream<Due> due() {
        Directory directory = context.directory();
        return directory.censuses().open() != null
                ? Stream.empty()
                : shards.all().stream()
                        .filter(shard -> shard.group().isLeader() && !shard.isHeld())
                        .flatMap(shard -> directory
                                .endedTenants()
                                .flatMap(id -> Stream.ofNullable(shard.tenantInAnyState(id)))
                                .distinct()
                                .filter(tenant -> !tenant.isDropped()
                                        && directory.isReplaced(
                                                tenant.ref().id(), tenant.ref().seed()))
                                .map(tenant -> new Due(shard, tenant.ref())));
    }

    private record Due(Shard shard, TenantRef tenant) {
        CompletableFuture<?> free() {
            return Futures.attempt(() -> shard.propose(Command.of(Command.Kind.DROP, tenant, new ByteWriter())));
        }
    }
}
