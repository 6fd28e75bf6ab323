package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.state.Home;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shards' side of a recovery: the old home stops for good, and the stand-in's home runs the old log. */
public record LogReplay(Shards shards) {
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
                .thenApply(tenant -> homeOf(tenant)
                        .map(home -> new LogEnd(home.position(), home.policy()))
                        .orElse(new LogEnd(0, null))
                        .writeTo(new ByteWriter()));
    }

    /** Replies with the stand-in's position. Records that it has already are skipped, so any may be sent twice. */
    private static CompletableFuture<ByteWriter> replay(Shard shard, TenantRef standIn, List<HistoryRecord> records) {
        return positionOf(shard, standIn)
                .thenCompose(reached -> {
                    List<CompletableFuture<?>> replayed = new ArrayList<>();
                    long after = reached;
                    for (HistoryRecord sent : records) {
                        // Each replica cuts a batch into records where it paused.
                        HistoryRecord record = Feed.LOG.after(sent, after);
                        if (record != null) {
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

    private static CompletableFuture<Long> positionOf(Shard shard, TenantRef standIn) {
        return shard.latestIfAny(standIn.id())
                .thenApply(tenant -> homeOf(tenant).map(Home::position).orElse(0L));
    }

    private static Optional<Home> homeOf(Optional<TenantReplica> tenant) {
        return tenant.map(here -> here.ownership().active()).map(HomeReplica::rules);
    }
}
