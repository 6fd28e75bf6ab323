package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedTenant;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The old home's side of a recovery without the log. A whole tenant's records show one position, so they are copied to
 * the stand-in. A spread tenant's may show several.
 */
public record RecordCopy(LeaderContext context, Shards shards) {
    public void serve(Calls calls) {
        calls.serve(Method.ASK_COPYABLE, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            return shard.latestEvenIfSetAside(address.tenant())
                    .thenApply(tenant ->
                            new ByteWriter().list(startsOfLog(shard, tenant), (position, out) -> out.varint(position)));
        });
        calls.serve(Method.COPY_RECORDS, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            int target = in.smallVarint();
            TenantRef standIn = TenantRef.read(in);
            long epoch = in.varint();
            long position = in.varint();
            return shard.latestEvenIfSetAside(address.tenant())
                    .thenApply(tenant -> requireSound(shard, tenant))
                    // A reload, another leader or a later release may have stopped elsewhere than the caller was told.
                    .thenCompose(copy -> copy.home().rules().position() == position
                            ? sendNext(copy, target, standIn, epoch).thenApply(_ -> true)
                            : CompletableFuture.completedFuture(false))
                    .thenApply(sent -> new ByteWriter().bool(sent));
        });
    }

    /** The positions after which each home's part of the log begins, or none if the tenant cannot be copied. */
    private static List<Long> startsOfLog(Shard shard, Optional<TenantReplica> tenant) {
        tenant.ifPresent(LogReplay::leadOnToSuccessor);
        return copyOf(shard, tenant).stream()
                .flatMap(copy -> Stream.concat(
                        Stream.of(0L), copy.home().formerHomes().stream().map(FormerHome::throughPosition)))
                .toList();
    }

    private static Optional<CopiedTenant> copyOf(Shard shard, Optional<TenantReplica> tenant) {
        return tenant.flatMap(here -> Optional.ofNullable(here.ownership().active())
                .filter(HomeReplica::isWhole)
                .filter(home -> here.slice().has(home.view().epochOf(shard.id())))
                .map(home -> new CopiedTenant(home, here.slice())));
    }

    private static CopiedTenant requireSound(Shard shard, Optional<TenantReplica> tenant) {
        if (shard.reloadIfDamaged()) {
            throw ServiceException.tryOtherNode();
        }
        return copyOf(shard, tenant.filter(here -> here.isSetAsideForGood() && here.isBetweenChanges()))
                .orElseThrow(() -> new ServiceException(Failure.CONFLICT, "the tenant's records cannot be copied"));
    }

    private CompletableFuture<ByteReader> sendNext(CopiedTenant copy, int target, TenantRef standIn, long epoch) {
        if (epoch < CopiedTenant.LAST_EPOCH) {
            CopiedTenant.Range range = copy.rangeAfter(epoch, context.settings().chunkBytes() / 2);
            return new ChunkSender(context, standIn, target, Method.DELIVER_WRITE_SET, range.epoch())
                    .send(new ArrayDeque<>(List.of(range.writeSet()))::poll);
        }
        Snapshot home = copy.homeOn(target);
        return new ChunkSender(context, standIn, target, Method.ADOPT_HOME, CopiedTenant.MOVE)
                .send(home::next)
                .whenComplete((_, _) -> home.close());
    }
}
