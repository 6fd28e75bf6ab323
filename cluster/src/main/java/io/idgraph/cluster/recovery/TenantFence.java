package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.recovery.RecoveryMessages.StopHome;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.leader.FreedNames;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;

/** Stops a deleted tenant on every shard, since the directory knows only roughly where a home is, and it may be moving. */
public record TenantFence(LeaderContext context) implements FreedNames.Fence {
    @Override
    public CompletableFuture<Void> stop(int tenant, long seed) {
        return Futures.all(context.directory().shards().stream()
                .map(shard -> stop(new StopHome(new Address(shard, tenant), seed)))
                .toList());
    }

    /** A conflict means that the shard has another tenant under this number, and so can never have this one. */
    private CompletableFuture<Void> stop(StopHome order) {
        return context.groups()
                .toLeader(order.address().shard(), Method.STOP_HOME, order.encode(), context.deadline())
                .thenAccept(_ -> {})
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.CONFLICT
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(thrown));
    }
}
