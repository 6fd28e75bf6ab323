package io.idgraph.cluster.recovery;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.state.Home;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shards' side of a recovery: the old home stops for good, and the stand-in's home runs the old log. */
public record LogReplay(Shards shards, Capacity capacity) {
    public void serve(Calls calls) {
        calls.serve(Method.STOP_HOME, (_, in) -> {
            var address = Address.read(in);
            return stop(shards.leader(address.shard()), new TenantRef(address.tenant(), in.i64()));
        });
        calls.serve(
                Method.REPLAY_LOG,
                (_, in) -> replay(shards.leader(in.smallVarint()), TenantRef.read(in), in.list(HistoryRecord::read)));
    }

    /** No write is acknowledged after this, even if a new release could run the tenant again. */
    private static CompletableFuture<ByteWriter> stop(Shard shard, TenantRef ref) {
        return shard.latestEvenIfSetAside(ref.id())
                .thenCompose(tenant -> {
                    // Throws the failure that leads on to the successor.
                    tenant.filter(here -> !here.isSetAsideForGood()
                                    && here.ownership().hasHandedOver())
                            .ifPresent(former -> former.ownership().require());
                    return shard.setAside(ref, "its recovery has begun and not ended");
                })
                .thenCompose(_ -> shard.latestEvenIfSetAside(ref.id()))
                .thenApply(tenant -> new LogEnd(
                                homeOf(tenant).map(Home::position).orElse(0L),
                                tenant.map(here -> here.ownership().policy()).orElse(null))
                        .writeTo(new ByteWriter()));
    }

    /** Replies with the stand-in's position. Records that it has already are skipped, so any may be sent twice. */
    private CompletableFuture<ByteWriter> replay(Shard shard, TenantRef standIn, List<HistoryRecord> records) {
        requireRoomFor(shard, standIn, records);
        return positionOf(shard, standIn)
                .thenCompose(reached -> {
                    List<CompletableFuture<?>> replayed = new ArrayList<>();
                    long after = reached;
                    for (HistoryRecord record : records) {
                        if (record.lastPosition() > after) {
                            var body = new ByteWriter().varint(after).add(record::writeTo);
                            replayed.add(shard.propose(Command.of(Command.Kind.REPLAY, standIn, body)));
                            after = record.lastPosition();
                        }
                    }
                    return Futures.all(replayed);
                })
                .thenCompose(_ -> positionOf(shard, standIn))
                .thenApply(position -> new ByteWriter().varint(position));
    }

    /** The stand-in is whole, however many shards the tenant was spread over. */
    private void requireRoomFor(Shard shard, TenantRef standIn, List<HistoryRecord> records) {
        if (records.stream().anyMatch(record -> LogEntry.eventsOf(record) != null)
                && capacity.room(shard.id(), standIn.id(), true) <= 0) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "shard " + shard.id()
                            + " has no room for the rest of the tenant's log; give its nodes more memory or disk and call again, or discard the tenant's graph");
        }
    }

    private static CompletableFuture<Long> positionOf(Shard shard, TenantRef standIn) {
        return shard.latestIfAny(standIn.id())
                .thenApply(tenant -> homeOf(tenant).map(Home::position).orElse(0L));
    }

    private static Optional<Home> homeOf(Optional<TenantReplica> tenant) {
        return tenant.map(here -> here.ownership().active()).map(HomeReplica::rules);
    }
}
