package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.recovery.Remains;
import io.idgraph.cluster.recovery.Standings;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Standing;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sees that one tenant has one home, on behalf of the home that this node leads. It asks the other shards that the
 * directory names, and their successors. Of two homes the one with the lower {@link Standing} gives way.
 */
public final class Rivals {
    private final LeaderContext context;
    private final Shard shard;
    private final TenantRef tenant;
    private @Nullable TenantEntry settledFor;
    private boolean isLooking;
    private OptionalInt silentShard = OptionalInt.empty();

    Rivals(LeaderContext context, Shard shard, TenantRef tenant) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
    }

    public static void serve(Calls calls, LeaderContext context, Shards shards) {
        calls.serve(Method.ASK_STANDING, (_, in) -> {
            var address = Address.read(in);
            return standingOn(shards.leader(address.shard()), address.tenant())
                    .thenApply(standing -> standing.writeTo(new ByteWriter()));
        });
        calls.serve(
                Method.CLAIM_HOME,
                (_, in) -> giveWay(
                                context,
                                shards.leader(in.smallVarint()),
                                TenantRef.read(in),
                                in.varint(),
                                Standing.read(in))
                        .thenApply(_ -> new ByteWriter()));
        calls.serve(Method.KEEP_HOME, (_, in) -> {
            var address = Address.read(in);
            return keepHome(shards.leader(address.shard()), address.tenant()).thenApply(new ByteWriter()::bool);
        });
    }

    boolean mayExist(@Nullable TenantEntry entry) {
        return entry != null
                && (entry.home() != shard.id() || entry.wantedHome() != shard.id())
                && !entry.equals(settledFor);
    }

    /** In the background: after every move the directory names the former home for a while, and that may be down. */
    void look(@Nullable TenantEntry entry) {
        if (entry != null && !isLooking && mayExist(entry)) {
            isLooking = true;
            Futures.whenDone(Futures.attempt(() -> settle(entry)), (_, _) -> isLooking = false);
        }
    }

    /** Completes once either this home or every rival has given way. */
    CompletableFuture<Void> settle(TenantEntry entry) {
        var search = new Standings(context, entry, shard.id());
        // Its own comes last: what the others said earlier cannot then come from a move that it has made since.
        return search.gather()
                .whenComplete((_, _) -> silentShard = search.awaited())
                .thenCompose(others -> standingOn(shard, tenant.id())
                        .thenCompose(own ->
                                own.isInOffice() ? decide(own, others) : CompletableFuture.completedFuture(null)))
                .thenRun(() -> settledFor = entry);
    }

    /** For a home that takes no writes until it has settled. */
    Optional<Problem> problem(TenantEntry entry) {
        return silentShard.stream()
                .mapToObj(silent -> new Problem(
                        "tenant_waiting",
                        "tenant %s takes no writes until shard %d answers, which may have a later home of it. Start that shard's nodes"
                                .formatted(entry.name(), silent)))
                .findAny();
    }

    private CompletableFuture<Void> decide(Standing own, Collection<Standing> others) {
        List<Standing> rivals =
                others.stream().filter(other -> other.isRivalOf(own)).toList();
        Standing best = rivals.stream().reduce(own, (a, b) -> b.outranks(a) ? b : a);
        return best.equals(own)
                ? Futures.all(rivals.stream().map(rival -> claim(rival, own)).toList())
                : giveWay(context, shard, tenant, own.lastMove(), best);
    }

    private CompletableFuture<ByteReader> claim(Standing rival, Standing own) {
        ByteWriter request =
                tenant.writeTo(new ByteWriter().varint(rival.shard())).varint(rival.lastMove());
        return context.groups().toLeader(rival.shard(), Method.CLAIM_HOME, own.writeTo(request), context.deadline());
    }

    private static CompletableFuture<Void> giveWay(
            LeaderContext context, Shard loser, TenantRef tenant, long lastMove, Standing winner) {
        var body = winner.writeTo(new ByteWriter().varint(lastMove));
        return requireHeir(context, loser, tenant, winner)
                .thenCompose(_ -> loser.propose(Command.of(Command.Kind.GIVE_WAY, tenant, body)))
                .thenAccept(_ -> {});
    }

    /** A restored home may have the only sound records, if the restore has taken slices from a home that it predates. */
    private static CompletableFuture<Void> requireHeir(
            LeaderContext context, Shard loser, TenantRef tenant, Standing winner) {
        TenantReplica here = loser.tenant(tenant.id());
        HomeReplica home = here == null ? null : here.ownership().active();
        if (home == null || !home.hasPendingLeap() || !winner.isInOffice()) {
            return CompletableFuture.completedFuture(null);
        }
        var request = new Address(winner.shard(), tenant.id()).request();
        return context.directory()
                .wasShardLost(winner.shard(), context.deadline())
                .thenCompose(wasLost -> !wasLost
                        ? CompletableFuture.completedFuture(null)
                        : context.groups()
                                .toLeader(winner.shard(), Method.ASK_COPYABLE, request, context.deadline())
                                .thenAccept(reply -> {
                                    if (!Remains.read(reply).isCopyable()) {
                                        throw new ServiceException(
                                                Failure.UNAVAILABLE,
                                                "the tenant's later home lacks some of its slices");
                                    }
                                }));
    }

    /** Says whether the home is here. If it has yet to take its leap it does so, and then outranks any from before the loss. */
    private static CompletableFuture<Boolean> keepHome(Shard shard, int tenantId) {
        return shard.latestEvenIfSetAside(tenantId).thenCompose(_ -> {
            TenantReplica tenant = shard.tenant(tenantId);
            HomeReplica home = tenant == null ? null : tenant.ownership().active();
            if (tenant == null || home == null || !home.hasPendingLeap()) {
                return CompletableFuture.completedFuture(home != null);
            }
            var noChange = new ByteWriter().add(PolicyChange.NONE::writeTo);
            return shard.propose(Command.of(Command.Kind.POLICY, tenant.ref(), noChange))
                    .thenApply(_ -> true);
        });
    }

    private static CompletableFuture<Standing> standingOn(Shard shard, int tenant) {
        return shard.latestEvenIfSetAside(tenant)
                .thenApply(found -> found.filter(here -> !here.isUnfinished())
                        .map(here -> here.ownership().standing(shard.id()))
                        .orElse(Standing.without(shard.id(), 0, EpochHeader.NO_SHARD)));
    }
}
