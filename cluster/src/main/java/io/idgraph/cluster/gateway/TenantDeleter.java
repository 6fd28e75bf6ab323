package io.idgraph.cluster.gateway;

import io.idgraph.cluster.deletion.HomeEnds;
import io.idgraph.cluster.deletion.TenantFence;
import io.idgraph.cluster.route.Descriptions;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.CallOrder;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a tenant. Its home stops first, since it would go on serving where the control group cannot be heard. */
record TenantDeleter(
        Loop loop,
        Directory directory,
        GroupCalls groups,
        HomeRouter router,
        Descriptions describer,
        TimeLimit call,
        long deadline) {
    private static final long POSITION_WAIT_MILLIS = 2_000;

    /** Gives the nodes that have not confirmed it. */
    CompletableFuture<List<String>> delete(TenantEntry meant) {
        long sentAt = directory.roughMillis() - call.ageMillis();
        return directory
                .refresh(deadline)
                .thenCompose(_ -> directory.tenant(meant.name(), deadline))
                .thenApply(tenant -> requireNoLaterDeletion(tenant.requireSameAs(meant), sentAt))
                .thenCompose(tenant -> deletionOf(tenant)
                        .thenCompose(deletion -> endHome(tenant, sentAt)
                                .thenCompose(_ ->
                                        directory.deletions().commit(deletion, directory.roughMillis(), deadline))));
    }

    /** A successor that was restored has no date of its own. */
    private TenantEntry requireNoLaterDeletion(TenantEntry tenant, long sentAt) {
        if (isLate() && directory.deletions().hasOvertaken(tenant.name(), sentAt)) {
            throw new ServiceException(Failure.UNAVAILABLE, "a later deletion has overtaken this one");
        }
        return tenant;
    }

    private boolean isLate() {
        return !CallOrder.isFresh(call.ageMillis(), call);
    }

    /** A tenant that is set aside cannot tell its position, and is deleted all the same. */
    private CompletableFuture<Deletion> deletionOf(TenantEntry tenant) {
        return describer
                .position(tenant, Math.min(deadline, loop.millis() + POSITION_WAIT_MILLIS))
                .thenApply(CounterJump::eraOf)
                .exceptionally(Futures.fallingBackTo(
                        () -> CounterJump.eraBeyondRestores(directory.lossSeconds(), directory.roughMillis())))
                .thenApply(era -> new Deletion(tenant.id(), tenant.name(), tenant.lineage(), Math.toIntExact(era + 1)));
    }

    private CompletableFuture<Void> endHome(TenantEntry tenant, long sentAt) {
        HomeRouter.Body order = (out, _) -> new HomeEnds.Order(tenant.seed(), sentAt, isLate()).writeTo(out);
        return router.toLeader(tenant, Method.END_HOME, order, deadline)
                .thenAccept(_ -> {})
                .exceptionallyCompose(
                        thrown -> switch (ServiceException.of(thrown).failure()) {
                            // The home is lost, was never made, or left just as it was stopped.
                            case SET_ASIDE, UNKNOWN_TENANT, CONFLICT ->
                                new TenantFence(groups, directory, () -> deadline).stop(tenant.id(), tenant.seed());
                            default -> CompletableFuture.failedFuture(thrown);
                        });
    }
}
