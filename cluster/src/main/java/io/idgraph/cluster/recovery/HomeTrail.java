package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Standing;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Leads a recovery on to the shard that a home has moved to, even if it was set aside on its way there. */
record HomeTrail(LeaderContext context, Shard shard) {
    private static final Set<Failure> REFUSALS = Set.of(Failure.SET_ASIDE, Failure.INVALID);

    /** Fails with where the home has gone, if it has. */
    CompletableFuture<Optional<TenantReplica>> endsHere(int tenant) {
        return shard.latestEvenIfSetAside(tenant).thenCompose(found -> {
            TenantReplica here = found.orElse(null);
            if (here == null || !here.ownership().hasHandedOver()) {
                return CompletableFuture.completedFuture(found);
            }
            HomeOwnership ownership = here.ownership();
            if (!here.isSetAsideForGood()) {
                ownership.require();
            }
            HomeReplica stranded = ownership.leaving();
            boolean canArrive = !here.isDropped()
                    && !context.directory().nodesOf(ownership.successor()).isEmpty();
            return stranded != null && canArrive
                    ? sendOn(here, stranded).thenApply(_ -> found)
                    : CompletableFuture.completedFuture(found);
        });
    }

    /** The successor may have it already, and may have saved more since, so only that shard can say where it ends. */
    private CompletableFuture<Void> sendOn(TenantReplica tenant, HomeReplica stranded) {
        int successor = tenant.ownership().successor();
        return new ChunkSender(context, tenant.ref(), successor, Method.ADOPT_HOME, stranded.moves())
                .sendAndClose(stranded.snapshot())
                .handle((_, thrown) -> {
                    ServiceException failure = thrown == null ? null : ServiceException.of(thrown);
                    if (failure != null && !REFUSALS.contains(failure.failure())) {
                        throw failure;
                    }
                    return successor;
                })
                .thenCompose(asked -> context.groups()
                        .toLeader(
                                asked,
                                Method.ASK_STANDING,
                                new Address(asked, tenant.ref().id()).request(),
                                context.deadline())
                        .thenApply(Standing::read))
                .thenAccept(standing -> {
                    if (standing.isInOffice() && standing.lastMove() >= stranded.moves()) {
                        throw new ServiceException(Failure.HOME_MOVED, Integer.toString(successor));
                    }
                });
    }
}
