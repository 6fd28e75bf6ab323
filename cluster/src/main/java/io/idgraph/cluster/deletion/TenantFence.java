package io.idgraph.cluster.deletion;

import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.Directory;
import io.idgraph.control.leader.FreedNames;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Stops a deleted tenant on every shard, since the directory knows only roughly where a home is, and it may be moving. */
public record TenantFence(GroupCalls groups, Directory directory, LongSupplier deadline) implements FreedNames.Fence {
    @Override
    public CompletableFuture<Void> stop(int tenant, long seed) {
        return Futures.all(directory.shards().stream()
                .map(shard -> stop(new StopHome(new Address(shard, tenant), seed)))
                .toList());
    }

    /** A conflict means that the shard has another tenant under this number, and so can never have this one. */
    private CompletableFuture<Void> stop(StopHome order) {
        return groups.toLeader(order.address().shard(), Method.STOP_HOME, order.encode(), deadline.getAsLong())
                .thenAccept(_ -> {})
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.CONFLICT
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(thrown));
    }
}
