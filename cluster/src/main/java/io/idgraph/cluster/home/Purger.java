package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.DiskPurges.Progress;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.View;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Purges the erasures that are due in the homes that this node leads. In each round it has every shard that ever held
 * a part of the tenant log the order, and asks its replicas how far they are. It keeps nothing that a new leader needs.
 */
public final class Purger {
    private static final long PERIOD_MILLIS = 250;
    private static final int PERIODS_PER_SEARCH = 4;
    private static final long PAUSE_MILLIS_MAX = 5_000;
    private static final long REPLICA_MILLIS = 1_000;

    private final LeaderContext context;
    private final Calls calls;
    private final Shards shards;
    private final Sequencers sequencers;
    private final Set<Address> underWay = new HashSet<>();

    public Purger(LeaderContext context, Calls calls, Shards shards, Sequencers sequencers) {
        this.context = context;
        this.calls = calls;
        this.shards = shards;
        this.sequencers = sequencers;
    }

    public void start() {
        calls.serve(Method.PURGE_SLICE, (_, in) -> purgeSlice(Address.read(in), in.varint(), in.varint(), in.varint()));
        calls.serve(Method.PURGE_REPLICA, (_, in) -> advanceReplica(Address.read(in)));
        context.loop().every(PERIODS_PER_SEARCH * PERIOD_MILLIS, this::search);
    }

    private void search() {
        for (Shard shard : List.copyOf(shards.all())) {
            if (shard.group().isLeader()) {
                for (TenantReplica tenant : List.copyOf(shard.tenants())) {
                    if (lastDue(tenant) > 0) {
                        var address = new Address(shard.id(), tenant.ref().id());
                        if (underWay.add(address)) {
                            repeat(address, PERIOD_MILLIS);
                        }
                    }
                }
            }
        }
    }

    /** Only a replay may add to a stand-in, and a tenant that is set aside needs its log. */
    private long lastDue(TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        if (home == null || home.erasures().isEmpty() || tenant.whySetAside() != null) {
            return 0;
        }
        TenantEntry entry = context.directory().cachedTenant(tenant.ref().id());
        if (entry == null || entry.isStandIn()) {
            return 0;
        }
        try {
            return home.erasures()
                    .lastDue(
                            home.rules().policy().purgeAfterHours(),
                            context.directory().nowMillis());
        } catch (ServiceException clocksDisagree) {
            return 0;
        }
    }

    /** The pauses grow, since a purge may be waiting for a node that is down. */
    private void repeat(Address address, long pauseMillis) {
        Futures.whenDone(Futures.attempt(() -> round(address)), (goesOn, _) -> {
            Shard shard = shards.replicaIfAny(address.shard());
            if (Boolean.FALSE.equals(goesOn)
                    || shard == null
                    || !shard.group().isLeader()
                    || shard.tenant(address.tenant()) == null) {
                underWay.remove(address);
            } else {
                context.loop()
                        .schedule(pauseMillis, () -> repeat(address, Math.min(PAUSE_MILLIS_MAX, pauseMillis * 5 / 4)));
            }
        });
    }

    /** Gives whether anything was due. */
    private CompletableFuture<Boolean> round(Address address) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant()).thenCompose(tenant -> {
            long due = lastDue(tenant);
            if (due == 0) {
                return CompletableFuture.completedFuture(false);
            }
            HomeReplica home = tenant.ownership().require();
            long position = Math.min(due, home.rules().scrubbedThrough());
            return position <= home.erasures().purgedTo()
                    ? CompletableFuture.completedFuture(true)
                    : purge(shard, tenant, home, position).thenApply(_ -> true);
        });
    }

    /** The home's order waits until every slice has the epochs so far, whose write sets it then forgets. */
    private CompletableFuture<?> purge(Shard shard, TenantReplica tenant, HomeReplica home, long position) {
        Command order = order(tenant, position, home.view().epoch());
        return purgeShard(
                        shard,
                        tenant,
                        position,
                        () -> sequencers.of(shard, tenant).commitExclusively(order))
                .thenCompose(atHome -> tenant.untilCaughtUp()
                        .thenCompose(_ -> purgeSlices(shard, tenant, position))
                        .thenApply(inSlices -> Math.min(inSlices, atHome)))
                .thenCompose(done -> done > home.erasures().purgedTo()
                        ? shard.propose(Command.of(Command.Kind.PURGED, tenant.ref(), new ByteWriter().varint(done)))
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Long> purgeSlices(Shard shard, TenantReplica tenant, long position) {
        HomeReplica home = tenant.ownership().require();
        View view = home.view();
        CompletableFuture<Long> done = CompletableFuture.completedFuture(position);
        for (int slice : view.sliceEpochs().keySet()) {
            if (slice != shard.id()) {
                ByteWriter request =
                        new Address(slice, tenant.ref().id()).request().varint(position);
                request.varint(view.epochOf(slice))
                        .varint(view.epoch() - home.recent().size());
                done = done.thenCombine(
                        context.groups()
                                .toLeader(slice, Method.PURGE_SLICE, request, context.deadline())
                                .thenApply(ByteReader::varint),
                        Math::min);
            }
        }
        return done;
    }

    private CompletableFuture<ByteWriter> purgeSlice(Address address, long position, long epoch, long forgottenEpoch) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant())
                .thenCompose(tenant -> tenant.untilSliceHas(epoch)
                        .thenCompose(_ -> purgeShard(
                                shard, tenant, position, () -> shard.propose(order(tenant, position, forgottenEpoch)))))
                .thenApply(done -> new ByteWriter().varint(done));
    }

    /** Gives how far all its replicas are. One that joins later takes its files from them. */
    private CompletableFuture<Long> purgeShard(
            Shard shard, TenantReplica tenant, long position, Supplier<CompletableFuture<?>> giveOrder) {
        Group group = shard.group();
        List<String> voters = group.voters();
        boolean wasSettled = group.isSettled();
        ByteWriter request = new Address(shard.id(), tenant.ref().id()).request();
        CompletableFuture<Progress> least = CompletableFuture.completedFuture(new Progress(position, position));
        for (String node : voters) {
            least = least.thenCombine(
                    calls.call(node, Method.PURGE_REPLICA, request, REPLICA_MILLIS)
                            .thenApply(Progress::read)
                            .exceptionally(Futures.fallingBackTo(() -> new Progress(position, 0))),
                    (a, b) -> new Progress(Math.min(a.ordered(), b.ordered()), Math.min(a.done(), b.done())));
        }
        return least.thenCompose(progress -> {
            long done = wasSettled && group.isSettled() && group.voters().equals(voters) ? progress.done() : 0;
            return progress.ordered() < position
                    ? giveOrder.get().thenApply(_ -> done)
                    : CompletableFuture.completedFuture(done);
        });
    }

    private CompletableFuture<ByteWriter> advanceReplica(Address address) {
        Shard shard = shards.replica(address.shard());
        Progress progress = shard.purges().advance(shard.requireTenant(address.tenant()));
        return CompletableFuture.completedFuture(progress.writeTo(new ByteWriter()));
    }

    private static Command order(TenantReplica tenant, long position, long forgottenEpoch) {
        return Command.of(
                Command.Kind.PURGE,
                tenant.ref(),
                new ByteWriter().varint(position).varint(forgottenEpoch));
    }
}
