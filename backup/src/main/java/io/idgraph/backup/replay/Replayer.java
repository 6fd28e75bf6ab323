package io.idgraph.backup.replay;

import io.idgraph.backup.replay.ReplayMessages.FinishStandIn;
import io.idgraph.backup.replay.ReplayMessages.ReplayRecords;
import io.idgraph.backup.replay.ReplayMessages.ReplayRepairs;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.epoch.LoneEpochs;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Commands.RepairedBefore;
import io.idgraph.cluster.shard.Commands.ReplayRecord;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.policy.Edition;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The side of a {@link Replay} that the stand-in's home serves. It takes the place of a sequencer: it spreads the stand-in
 * over its shards, and runs the records in epochs once it is spread. Every command names what it follows, so any may be
 * sent twice, or by two leaders.
 */
public final class Replayer {
    private static final long MILLIS_PER_CALL = 2_000;

    private final LeaderContext context;
    private final Shards shards;
    /** By stand-in. A new sender would deliver the last epoch again at each call. */
    private final Map<Integer, LoneEpochs> epochs = new HashMap<>();

    /** By stand-in, the position up to which it must lie on its home alone. The next leader finds that out anew. */
    private final Map<Integer, Long> wholeThrough = new HashMap<>();

    public Replayer(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
    }

    public void serve(Calls calls, Supplier<IdentityService> service) {
        new StandInSweeps(context, shards, service).serve(calls);
        calls.serve(Method.REPLAY_RECORDS, (_, in) -> {
            var request = ReplayRecords.read(in);
            var call = new Call(shards.leader(request.shard()), request.standIn(), request.slices());
            return call.run(request.records()).thenApply(reached -> reached.writeTo(new ByteWriter()));
        });
        calls.serve(Method.REPLAY_REPAIRS, (_, in) -> {
            var request = ReplayRepairs.read(in);
            return shards.leader(request.shard())
                    .propose(new RepairedBefore(request.repairedBefore()).commandFor(request.standIn()))
                    .thenApply(_ -> new ByteWriter());
        });
        calls.serve(Method.FINISH_STAND_IN, (_, in) -> {
            var request = FinishStandIn.read(in);
            return finish(shards.leader(request.shard()), request.standIn(), request.end());
        });
    }

    /** Throws if a stand-in may grow no more on this shard. */
    public static void requireRoom(int shard, long roomForCopies) {
        if (roomForCopies <= 0) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "shard " + shard
                            + " has no room for the rest of the tenant; add nodes or memory. With an archive, tenant recover --free-first needs no room for a second copy");
        }
    }

    private CompletableFuture<ByteWriter> finish(Shard shard, TenantRef standIn, long end) {
        epochs.remove(standIn.id());
        wholeThrough.remove(standIn.id());
        return homeOf(shard, standIn)
                .thenCompose(home -> Reached.of(home).position() < end
                        ? ServiceException.failed(Failure.CONFLICT, "the tenant's new shard has gone back; try again")
                        : shard.propose(Command.of(Command.Kind.FINISH_STAND_IN, standIn, new ByteWriter(0))))
                .thenApply(_ -> new ByteWriter());
    }

    private static CompletableFuture<Optional<HomeReplica>> homeOf(Shard shard, TenantRef standIn) {
        return shard.latestIfAny(standIn.id())
                .thenApply(tenant -> tenant.map(here -> here.ownership().active()));
    }

    private final class Call {
        private final Shard shard;
        private final TenantRef standIn;
        private final List<Integer> wantedShards;
        private final long pauseAt = context.loop().millis() + MILLIS_PER_CALL;

        Call(Shard shard, TenantRef standIn, List<Integer> wantedShards) {
            this.shard = shard;
            this.standIn = standIn;
            this.wantedShards = wantedShards;
        }

        CompletableFuture<Reached> run(List<HistoryRecord> records) {
            return homeOf(shard, standIn).thenCompose(found -> {
                Reached reached = Reached.of(found);
                List<HistoryRecord> left = records.stream()
                        .filter(record -> record.lastPosition() > reached.position())
                        .map(record -> LogEntry.part(record, reached.position(), Long.MAX_VALUE))
                        .toList();
                if (left.isEmpty() || context.loop().millis() >= pauseAt) {
                    return CompletableFuture.completedFuture(reached);
                }
                requireUnbroken(found.map(home -> home.chain().digest()).orElse(0L), left);
                requireKnownRules(left.getFirst());
                return found.map(home -> step(home, left))
                        .orElseGet(() -> begin(left.getFirst()))
                        .thenCompose(_ -> run(left));
            });
        }

        private static void requireUnbroken(long digestBefore, List<HistoryRecord> records) {
            long digest = digestBefore;
            for (HistoryRecord record : records) {
                if (!record.link().isNone() && record.link().previous() != digest) {
                    throw new ServiceException(
                            Failure.CONFLICT,
                            "the log forks: what follows position " + record.follows() + " is of another history");
                }
                digest = record.link().digest();
            }
        }

        private void requireKnownRules(HistoryRecord next) {
            if (LogEntry.eventsOf(next) == null
                    && LogEntry.decode(next).getFirst() instanceof LogEntry.OfPolicy entry) {
                Editions.requireAt(shards.settledLevelOf(shard), entry.policy().edition());
            }
        }

        private CompletableFuture<Void> begin(HistoryRecord first) {
            return Futures.all(List.of(
                    shard.propose(Command.of(Command.Kind.BEGIN_STAND_IN, standIn, new ByteWriter(0))),
                    propose(0, List.of(first))));
        }

        /** Entries from before the fourth edition run on one shard, since today's epochs are planned for today's rules. */
        private CompletableFuture<Void> step(HomeReplica home, List<HistoryRecord> records) {
            View view = home.view();
            LoneEpochs lone = loneEpochs();
            if (!lone.sender().owesNothing(home)) {
                return lone.sender().deliver(home);
            }
            List<HistoryRecord> events = records.stream()
                    .takeWhile(record -> LogEntry.eventsOf(record) != null)
                    .toList();
            boolean maySpread = home.rules().edition().isAtLeast(Edition.FOURTH) && !wantedShards.isEmpty();
            List<Integer> wanted =
                    view.position() < wholeThrough.getOrDefault(standIn.id(), 0L) ? List.of(shard.id()) : wantedShards;
            RangeMove move = maySpread ? view.placement().nextMove(wanted) : null;
            if (move != null) {
                return requireRoomOn(List.of(move.to())).thenCompose(_ -> lone.move(home, view, move));
            }
            if (events.isEmpty()) {
                return propose(view.position(), records.subList(0, 1));
            }
            boolean isWhole = home.isWhole();
            return requireRoomOn(view.placement().shards())
                    .thenCompose(_ -> isWhole ? propose(view.position(), events) : runEpoch(home, view, events));
        }

        /** A replay can add no entries that make way, so for an event that no epoch can hold the next steps bring all records home. */
        private CompletableFuture<Void> runEpoch(HomeReplica home, View view, List<HistoryRecord> events) {
            return loneEpochs().replay(home, view, events).exceptionally(thrown -> {
                ServiceException error = ServiceException.of(thrown);
                if (error.failure() != Failure.TOO_LARGE
                        || home.rules().lookupCoverage().hasBegun()
                        || wantedShards.isEmpty()) {
                    throw error;
                }
                wholeThrough.merge(standIn.id(), events.getFirst().before() + 1, Math::max);
                return null;
            });
        }

        private LoneEpochs loneEpochs() {
            LoneEpochs known = epochs.get(standIn.id());
            if (known == null || !known.shard().equals(shard)) {
                epochs.keySet().removeIf(id -> context.directory().cachedTenant(id) == null);
                known = new LoneEpochs(context, shard, standIn, new EpochSender(context, shard, standIn));
                epochs.put(standIn.id(), known);
            }
            return known;
        }

        private CompletableFuture<Void> requireRoomOn(List<Integer> slices) {
            return Futures.all(slices.stream()
                    .map(slice -> context.capacity()
                            .ask(slice, standIn.id(), List.of(), context.deadline())
                            .thenAccept(room -> requireRoom(slice, room.forCopies())))
                    .toList());
        }

        private CompletableFuture<Void> propose(long position, List<HistoryRecord> records) {
            List<CompletableFuture<?>> proposed = new ArrayList<>();
            long after = position;
            for (HistoryRecord record : records) {
                proposed.add(shard.propose(new ReplayRecord(after, record).commandFor(standIn)));
                after = record.lastPosition();
            }
            return Futures.all(proposed);
        }
    }
}
