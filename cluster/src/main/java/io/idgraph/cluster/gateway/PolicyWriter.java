package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.home.HomeMessages.ChangePolicy;
import io.idgraph.cluster.route.Descriptions;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.shard.Commands.SetPolicy;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.RequestIds;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.CallOrder;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates tenants, and changes their policies. A change names the position that the gateway last saw, and the home
 * refuses it if another has come since. Only a gateway that is still waiting then sends it again. The home also
 * refuses one that was sent before the last that it took.
 */
record PolicyWriter(
        Loop loop,
        Directory directory,
        HomeRouter router,
        RequestIds requestIds,
        Descriptions describer,
        TimeLimit call) {

    private static final long SPREAD_WAIT_MILLIS = 3_000;
    private static final long SPREAD_POLL_MILLIS = 25;
    private static final long CONTROL_WAIT_MILLIS = 3_000;

    /** What a count leaves of its call, for the change that follows it. */
    private static final long SAVING_MILLIS = 3_000;

    /**
     * Its caller may mean to make a successor, so it must not succeed on a tenant whose deletion this node has missed.
     * That tenant's home refuses it.
     */
    CompletableFuture<TenantInfo> put(String name, PolicyChange change, long deadline) {
        return refuseIfSentBeforeDeletion(name, change, deadline)
                .thenCompose(_ -> put(name, () -> findOrCreate(name, change, deadline), change, deadline));
    }

    /** A policy can be changed while the control group is silent. A call that has waited undoes no deletion. */
    private CompletableFuture<TenantEntry> findOrCreate(String name, PolicyChange change, long deadline) {
        CompletableFuture<TenantEntry> found = directory.ensureTenant(name, deadline);
        if (found.state() != Future.State.SUCCESS) {
            return found;
        }
        return directory
                .refresh(Math.min(deadline, loop.millis() + CONTROL_WAIT_MILLIS))
                .exceptionally(_ -> null)
                .thenCompose(_ -> directory.cachedTenant(found.resultNow().id()) != null || isFresh(change)
                        ? directory.ensureTenant(name, deadline)
                        : deletedMeanwhile(name));
    }

    private static <T> CompletableFuture<T> deletedMeanwhile(String name) {
        return ServiceException.failed(
                Failure.UNAVAILABLE, "the tenant " + name + " was deleted while this call may have been waiting");
    }

    private CompletableFuture<Void> refuseIfSentBeforeDeletion(String name, PolicyChange change, long deadline) {
        if (datingOf(change) != SetPolicy.Dating.LATE) {
            return CompletableFuture.completedFuture(null);
        }
        long sentAt = Objects.requireNonNull(change.origin()).receivedAt();
        CompletableFuture<TenantEntry> found = directory.tenant(name, deadline);
        return found.handle((_, thrown) ->
                        thrown == null || ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT)
                .thenCompose(isAnswered -> {
                    if (!isAnswered) {
                        return found.thenAccept(_ -> {});
                    }
                    return directory.deletions().hasOvertaken(name, sentAt)
                            ? deletedMeanwhile(name)
                            : CompletableFuture.completedFuture(null);
                });
    }

    CompletableFuture<TenantInfo> change(TenantEntry tenant, PolicyChange change, long deadline) {
        return put(tenant.name(), () -> directory.widen(tenant, 1, deadline), change, deadline);
    }

    /** Shards are asked for last, since they are never given back and the home may refuse the change. */
    private CompletableFuture<TenantInfo> put(
            String name, Supplier<CompletableFuture<TenantEntry>> find, PolicyChange change, long deadline) {
        long spreadBy = loop.millis() + SPREAD_WAIT_MILLIS;
        int partitions = Objects.requireNonNullElse(change.partitions(), 1);
        return Futures.attempt(() -> {
                    directory.requireRoomFor(name, partitions);
                    return refuseIfFirstAndUnfit(name, change, deadline);
                })
                .thenCompose(_ -> find.get())
                .thenCompose(tenant -> requestIds
                        .open(id -> save(tenant, id, change, deadline))
                        .thenApply(_ -> tenant))
                .thenCompose(saved -> directory
                        .widen(saved, partitions, deadline)
                        .thenCompose(tenant -> describeOnceSpread(tenant, partitions, spreadBy, deadline))
                        .exceptionallyCompose(thrown -> failAfterSaving(saved, thrown)));
    }

    /** @param forExpiry may be false only from level 3, since earlier nodes do not read it */
    CompletableFuture<List<TypeCount>> countTypes(
            TenantEntry tenant, List<String> types, boolean forExpiry, long deadline) {
        return router.toLeader(
                        tenant,
                        Method.COUNT_TYPES,
                        (out, _) -> {
                            out.strings(types);
                            if (!forExpiry) {
                                out.bool(false);
                            }
                        },
                        deadline)
                .thenCompose(reply -> {
                    List<TypeCount> counts = reply.optional(in -> in.list(TypeCount::read));
                    if (counts != null) {
                        return CompletableFuture.completedFuture(counts);
                    }
                    return loop.millis() + SAVING_MILLIS < deadline
                            ? countTypes(tenant, types, forExpiry, deadline)
                            : ServiceException.failed(
                                    Failure.OVERLOADED,
                                    "the tenant's identifiers of those types are still being counted; send this again");
                });
    }

    /** Any other failure would say that nothing has changed. After a deletion, a retry would make a new tenant. */
    private <T> CompletableFuture<T> failAfterSaving(TenantEntry tenant, Throwable thrown) {
        if (directory.deletions().covers(tenant.id(), tenant.seed())) {
            return ServiceException.failed(Failure.UNKNOWN_TENANT, "the tenant " + tenant.name() + " has been deleted");
        }
        return ServiceException.failed(
                Failure.UNAVAILABLE,
                "the policy is saved, but a later step failed: "
                        + ServiceException.of(thrown).getMessage());
    }

    /** The home would refuse it too, but only once the tenant has been created. */
    private CompletableFuture<Void> refuseIfFirstAndUnfit(String name, PolicyChange change, long deadline) {
        String objection = change.objectionGiven(Policy.DEFAULT);
        if (objection == null) {
            return CompletableFuture.completedFuture(null);
        }
        return directory
                .tenant(name, deadline)
                .thenCompose(tenant -> describer.latest(tenant, deadline))
                .thenAccept(_ -> {})
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                        ? ServiceException.failed(Failure.CONFLICT, objection)
                        : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<Void> save(TenantEntry tenant, RequestId id, PolicyChange change, long deadline) {
        return describer
                .position(tenant, deadline)
                .thenCompose(seen -> router.toLeader(
                        tenant,
                        Method.CHANGE_POLICY,
                        (out, forwarded) -> {
                            var body = new SetPolicy(change, seen, leapOfNewTenant(tenant.name()), datingOf(change));
                            new ChangePolicy(tenant.seed(), !forwarded, id, body).writeTo(out);
                        },
                        deadline))
                .thenAccept(_ -> {})
                .exceptionallyCompose(thrown -> {
                    var error = ServiceException.of(thrown);
                    if (error.failure() == Failure.SUPERSEDED) {
                        return ServiceException.failed(Failure.UNAVAILABLE, error.getMessage());
                    }
                    if (error.failure() != Failure.OVERTAKEN) {
                        return CompletableFuture.failedFuture(thrown);
                    }
                    return loop.millis() < deadline
                            ? save(tenant, id, change, deadline)
                            : ServiceException.failed(Failure.UNAVAILABLE, "the policy kept changing");
                });
    }

    private SetPolicy.Dating datingOf(PolicyChange change) {
        if (change.origin() == null) {
            return SetPolicy.Dating.NONE;
        }
        return isFresh(change) ? SetPolicy.Dating.FRESH : SetPolicy.Dating.LATE;
    }

    private boolean isFresh(PolicyChange change) {
        Origin origin = change.origin();
        return CallOrder.isFresh(origin == null ? 0 : directory.roughMillis() - origin.receivedAt(), call);
    }

    /** The home's shard knows only of its own losses, and nothing of deleted tenants that had the name. */
    private @Nullable CounterJump leapOfNewTenant(String name) {
        int era = Math.max(directory.lossSeconds(), directory.deletions().eraOf(name));
        return era > 0 ? CounterJump.ofNewTenant(era, directory.roughMillis()) : null;
    }

    /** A small tenant spreads in moments, and its answer should show that. A large one carries on afterwards. */
    private CompletableFuture<TenantInfo> describeOnceSpread(
            TenantEntry tenant, int partitions, long spreadBy, long deadline) {
        return describer
                .latest(tenant, deadline)
                .thenCompose(info -> info.shards().size() >= partitions || loop.millis() >= spreadBy
                        ? CompletableFuture.completedFuture(info)
                        : Futures.sleep(loop, SPREAD_POLL_MILLIS)
                                .thenCompose(_ -> describeOnceSpread(tenant, partitions, spreadBy, deadline)));
    }
}
