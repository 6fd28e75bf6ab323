package io.idgraph.cluster.recovery;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.epoch.LeaderContext;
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
public record LogReplay(LeaderContext context, Shards shards) {
    public void serve(Calls calls) {
        calls.serve(Method.STOP_HOME, (_, in) -> {
            var address = Address.read(in);
            return stop(shards.leader(address.shard()), new TenantRef(address.tenant(), in.i64()));
        });
        calls.serve(
                Method.REPLAY_LOG,
                (_, in) -> replay(
                        shards.leader(in.smallVarint()),
                        TenantRef.read(in),
                        in.varint(),
                        in.list(HistoryRecord::read)));
        calls.serve(Method.ASK_TAKEOVER, (_, in) -> {
            var standIn = Address.read(in);
            return Takeover.answer(shards.leader(standIn.shard()), standIn.tenant(), in.smallVarint());
        });
    }

    /** No write is acknowledged after this, even if a new release could run the tenant again. */
    private CompletableFuture<ByteWriter> stop(Shard shard, TenantRef ref) {
        var trail = new HomeTrail(context, shard);
        return trail.endsHere(ref.id())
                .thenApply(tenant -> homeOf(tenant).isPresent())
                .thenCompose(hadHome -> shard.setAside(ref, "its recovery has begun and not ended")
                        .thenCompose(_ -> trail.endsHere(ref.id()))
                        .thenApply(tenant -> {
                            // A handover was ahead in the log, so the way that the caller has chosen no longer holds.
                            if (hadHome && homeOf(tenant).isEmpty()) {
                                throw new ServiceException(
                                        Failure.UNAVAILABLE, "the tenant is moving to another shard");
                            }
                            return tenant;
                        }))
                .thenApply(tenant -> new LogEnd(
                                rulesOf(tenant).map(Home::position).orElse(0L),
                                rulesOf(tenant)
                                        .map(home -> home.repairs().earliestSplit())
                                        .orElse(0L),
                                tenant.map(here -> here.ownership().policy()).orElse(null))
                        .writeTo(new ByteWriter()));
    }

    /** Replies with the stand-in's progress. Records that it has already are skipped, so any may be sent twice. */
    private CompletableFuture<ByteWriter> replay(
            Shard shard, TenantRef standIn, long repairedBefore, List<HistoryRecord> records) {
        return progressOf(shard, standIn)
                .thenCompose(reached -> {
                    if (records.stream().anyMatch(record -> LogEntry.eventsOf(record) != null)) {
                        requireRoom(context.capacity(), shard, standIn);
                    }
                    List<CompletableFuture<?>> replayed = new ArrayList<>();
                    if (repairedBefore > 0 && reached.position() > 0) {
                        var body = new ByteWriter().varint(repairedBefore);
                        replayed.add(shard.propose(Command.of(Command.Kind.REPAIRED_BEFORE, standIn, body)));
                    }
                    long after = reached.position();
                    for (HistoryRecord record : records) {
                        if (record.lastPosition() > after) {
                            replayed.add(propose(shard, standIn, after, record));
                            after = record.lastPosition();
                        }
                    }
                    return Futures.all(replayed);
                })
                .thenCompose(_ -> progressOf(shard, standIn))
                .thenApply(progress -> progress.writeTo(new ByteWriter()));
    }

    static CompletableFuture<?> propose(Shard shard, TenantRef standIn, long after, HistoryRecord record) {
        List<CompletableFuture<?>> proposed = new ArrayList<>();
        if (after == 0) {
            proposed.add(shard.propose(Command.of(Command.Kind.BEGIN_STAND_IN, standIn, new ByteWriter(0))));
        }
        proposed.add(shard.propose(Command.of(
                Command.Kind.REPLAY, standIn, new ByteWriter().varint(after).add(record::writeTo))));
        return Futures.all(proposed);
    }

    static void requireRoom(Capacity capacity, Shard shard, TenantRef standIn) {
        if (capacity.roomForCopies(shard.id(), standIn.id()) <= 0) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "shard " + shard.id()
                            + " has no room for the rest of the tenant; give its nodes more memory or disk and call again, or discard the tenant's graph");
        }
    }

    static CompletableFuture<StandInProgress> progressOf(Shard shard, TenantRef standIn) {
        return shard.latestIfAny(standIn.id())
                .thenApply(tenant -> new StandInProgress(
                        rulesOf(tenant).map(Home::position).orElse(0L),
                        tenant.filter(LogReplay::isCopy).isPresent(),
                        rulesOf(tenant)
                                .map(home -> home.counts().identifiers() == 0)
                                .orElse(true),
                        rulesOf(tenant).map(Home::policy).orElse(null)));
    }

    /** A copy's home comes last, by a move. A replay makes its own, whose slice has epochs only after a loss. */
    private static boolean isCopy(TenantReplica standIn) {
        return standIn.ownership().active() == null
                ? standIn.slice().epoch() > 0
                : standIn.ownership().lastMove() > 0;
    }

    static Optional<HomeReplica> homeOf(Optional<TenantReplica> tenant) {
        return tenant.map(here -> here.ownership().active());
    }

    private static Optional<Home> rulesOf(Optional<TenantReplica> tenant) {
        return homeOf(tenant).map(HomeReplica::rules);
    }
}
