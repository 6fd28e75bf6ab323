package io.idgraph.backup.replay;

import io.idgraph.backup.replay.ReplayMessages.BarStandIn;
import io.idgraph.backup.replay.ReplayMessages.FinishStandIn;
import io.idgraph.backup.replay.ReplayMessages.ListStandInMembers;
import io.idgraph.backup.replay.ReplayMessages.ReplayRecords;
import io.idgraph.backup.replay.ReplayMessages.ReplayRepairs;
import io.idgraph.backup.replay.ReplayMessages.SweepStandIn;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.SweepHistory;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a log on a stand-in that is empty or was loaded from a snapshot, from any node. With the same seed, that gives the
 * same positions, profile IDs, versions and digests. All progress is in the stand-in, so a step may be repeated.
 */
public record Replay(Loop loop, GroupCalls groups) {
    private static final long PATIENCE_MILLIS = 30_000;
    private static final long CALL_MILLIS = 15_000;

    /** Gives the position reached: the log's last that is not past {@code through}, which may lie inside a batch. */
    public CompletableFuture<Long> run(TenantEntry standIn, LogSource log, long through, LongConsumer progress) {
        var result = new CompletableFuture<Long>();
        new Run(this, standIn, log, through, progress, new LongAccumulator(Math::max, 0), result)
                .goOnAfter(send(standIn, standIn.wantedShards(), List.of()));
        return result;
    }

    /**
     * Logs the policy again beyond a leap, so that nothing which the source gave out comes again, and marks the stand-in
     * as finished.
     *
     * @param later what they cover is removed past the leap, before anyone can read it
     * @param policy takes the stand-in's, which is null if nothing was loaded or replayed
     */
    public CompletableFuture<Finished> finish(
            TenantEntry standIn, long era, LaterBars later, Function<@Nullable Policy, Policy> policy) {
        return send(standIn, List.of(), List.of()).thenCompose(reached -> {
            Policy given = policy.apply(reached.policy());
            // An earlier edition could not store the time of a later suppression.
            boolean isUpgrade = !later.sources().isEmpty() && !given.edition().isAtLeast(Edition.FIFTH);
            var last = new Finished(
                    CounterJump.firstPositionIn(era, reached.position()),
                    isUpgrade
                            ? PolicyChange.upgrade(later.nowMillis())
                                    .under(Edition.FIFTH)
                                    .applyTo(given)
                            : given);
            var record = new HistoryRecord(
                    standIn.id(),
                    last.position(),
                    1,
                    LogEntry.encode(last.policy(), isUpgrade).reader());
            return sendWhole(standIn, record)
                    .thenCompose(_ -> remove(standIn, later, last.policy()))
                    .thenCompose(_ -> call(
                            standIn,
                            Method.FINISH_STAND_IN,
                            (home, ref) -> new FinishStandIn(home, ref, last.position()).encode()))
                    .thenApply(_ -> last);
        });
    }

    /** The removals are read again after the sweep, which takes long in a large tenant. */
    private CompletableFuture<Void> remove(TenantEntry standIn, LaterBars later, Policy policy) {
        if (later.sources().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return followExpiry(standIn, later, policy)
                .thenCompose(expiry -> Sweep.over(
                                later.witnesses().stream()
                                        .filter(witness -> !witness.isRelative())
                                        .toList(),
                                1,
                                witness -> sweep(standIn, witness.withdrawnAt(later.nowMillis()), witness.tenant()))
                        .thenCompose(_ -> removeBeyond(Horizons.NONE, standIn, later, expiry)));
    }

    private CompletableFuture<Void> removeBeyond(
            Horizons swept, TenantEntry standIn, LaterBars later, LaterExpiry expiry) {
        return bar(standIn, later, expiry, swept.isEmpty()).thenCompose(_ -> {
            Horizons wanted = swept.raisedTo(expiry.toSweep());
            return wanted.equals(swept)
                    ? endSweep(standIn, swept, expiry.toRaise())
                    : sweep(standIn, wanted, StandIns.NO_TENANT)
                            .thenCompose(_ -> removeBeyond(wanted, standIn, later, expiry));
        });
    }

    /** A later restore must know of this sweep too, whatever the policy is by then. */
    private CompletableFuture<Void> endSweep(TenantEntry standIn, Horizons swept, Horizons horizons) {
        if (swept.isEmpty() && horizons.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return barsOf(standIn, 0, Keys.END).thenCompose(own -> {
            Horizons finished = own.bars().sweeps().map(SweepHistory::finished).orElse(swept);
            return append(standIn, SweepSearch.ending(swept.above(finished)))
                    .thenCompose(_ -> append(
                            standIn,
                            SweepSearch.raising(horizons.above(own.bars().horizons()))));
        });
    }

    /** Its entries come before the floors, since they may name somebody who has been erased since. */
    private CompletableFuture<LaterExpiry> followExpiry(TenantEntry standIn, LaterBars later, Policy policy) {
        var log = new LaterLog(loop, later.log(), later.after());
        return barsOf(standIn, 0, Keys.END).thenCompose(own -> {
            var expiry = new LaterExpiry(own.bars(), policy, later);
            return log.forEach(entries -> {
                        expiry.follow(entries);
                        return CompletableFuture.completedFuture(null);
                    })
                    .thenCompose(_ -> expiry.hasAnyToRepeat()
                            ? log.forEach(entries -> append(standIn, expiry.toRepeatAmong(entries)))
                            : CompletableFuture.completedFuture(null))
                    .thenApply(_ -> expiry);
        });
    }

    public CompletableFuture<BarsPage> barsOf(TenantEntry standIn, long after, long fromKey) {
        var home = new Address(standIn.home(), standIn.id());
        return new Patience(loop, PATIENCE_MILLIS)
                .with(() -> BarsPage.ask(groups, home, after, fromKey, loop.millis() + CALL_MILLIS));
    }

    private CompletableFuture<Void> append(TenantEntry standIn, EventBatch events) {
        if (events.count() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return send(standIn, List.of(), List.of()).thenCompose(reached -> {
            long last = reached.position() + events.count();
            var record = new HistoryRecord(
                    standIn.id(), last, events.count(), LogEntry.encode(events).reader());
            return sendWhole(standIn, record);
        });
    }

    private CompletableFuture<Void> bar(TenantEntry standIn, LaterBars later, LaterExpiry expiry, boolean isFirstTime) {
        return Sweep.over(
                later.sources(),
                1,
                source -> (isFirstTime ? runEventsOf(source, standIn) : CompletableFuture.completedFuture(null))
                        .thenCompose(_ -> source.forEach(later.after(), bars -> {
                            expiry.follow(bars);
                            return bars.floors().isEmpty()
                                    ? CompletableFuture.completedFuture(null)
                                    : call(
                                            standIn,
                                            Method.BAR_STAND_IN,
                                            (home, ref) -> new BarStandIn(home, ref, later.keptThroughFor(source), bars)
                                                    .encode());
                        })));
    }

    private CompletableFuture<Void> runEventsOf(LaterBars.Source source, TenantEntry standIn) {
        return source.eventsFor(identifier -> call(
                                standIn,
                                Method.LIST_STAND_IN_MEMBERS,
                                (home, ref) -> new ListStandInMembers(home, ref, identifier).encode())
                        .thenApply(reply -> reply.list(Identifier::read)))
                .thenCompose(batches -> Sweep.over(batches, 1, events -> append(standIn, events)));
    }

    private CompletableFuture<Void> sweep(TenantEntry standIn, Horizons horizons, int witness) {
        return horizons.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : call(
                                standIn,
                                Method.SWEEP_STAND_IN,
                                (home, ref) -> new SweepStandIn(home, ref, horizons, witness).encode())
                        .thenCompose(isDone -> isDone.bool()
                                ? CompletableFuture.completedFuture(null)
                                : sweep(standIn, horizons, witness));
    }

    /** The entry that ends the leap of a stand-in that may take the name. */
    public record Finished(long position, Policy policy) {}

    /** A slow home answers before it has run everything. */
    private CompletableFuture<Void> sendWhole(TenantEntry standIn, HistoryRecord record) {
        return new Patience(loop, PATIENCE_MILLIS)
                .with(() -> send(standIn, List.of(), List.of(record)).thenAccept(reached -> {
                    if (reached.position() < record.lastPosition()) {
                        throw new ServiceException(
                                Failure.UNAVAILABLE, "the tenant's new shard is too slow; try again");
                    }
                }));
    }

    private CompletableFuture<Reached> send(TenantEntry standIn, List<Integer> shards, List<HistoryRecord> records) {
        return call(
                        standIn,
                        Method.REPLAY_RECORDS,
                        (home, ref) -> new ReplayRecords(home, ref, shards, records).encode())
                .thenApply(Reached::read);
    }

    private CompletableFuture<ByteReader> call(
            TenantEntry standIn, Method method, BiFunction<Integer, TenantRef, ByteWriter> body) {
        ByteWriter request = body.apply(standIn.home(), new TenantRef(standIn.id(), standIn.seed()));
        return new Patience(loop, PATIENCE_MILLIS)
                .with(() -> groups.toLeader(standIn.home(), method, request, loop.millis() + CALL_MILLIS));
    }

    /** Its steps are not composed, since a long log would keep a future for each. */
    private record Run(
            Replay replay,
            TenantEntry standIn,
            LogSource log,
            long through,
            LongConsumer progress,
            LongAccumulator repairedBefore,
            CompletableFuture<Long> result) {
        void goOnAfter(CompletableFuture<Reached> sent) {
            Futures.detach(sent.thenCompose(reached -> sendPageAfter(reached.position()))
                    .exceptionally(thrown -> {
                        result.completeExceptionally(ServiceException.of(thrown));
                        return null;
                    }));
        }

        private CompletableFuture<Void> sendPageAfter(long position) {
            progress.accept(position);
            return new Patience(replay.loop, PATIENCE_MILLIS)
                    .with(() -> log.after(position))
                    .thenAccept(page -> {
                        page.stream()
                                .filter(record -> record.before() <= through)
                                .mapToLong(LogEntry::repairedBefore)
                                .forEach(repairedBefore::accumulate);
                        List<HistoryRecord> wanted = page.stream()
                                .filter(record -> Math.max(position, record.before()) < through)
                                .map(record -> LogEntry.part(record, position, through))
                                .toList();
                        if (wanted.isEmpty()) {
                            Futures.forward(
                                    repairedAmong(page).thenCompose(this::end).thenApply(_ -> position), result);
                        } else {
                            goOnAfter(replay.send(standIn, standIn.wantedShards(), wanted)
                                    .exceptionallyCompose(thrown -> reachedPast(position, thrown)));
                        }
                    });
        }

        /** A few lost messages use up the patience for a page of many epochs, though it is getting on. */
        private CompletableFuture<Reached> reachedPast(long position, Throwable thrown) {
            ServiceException error = ServiceException.of(thrown);
            if (error.failure() != Failure.UNAVAILABLE) {
                throw error;
            }
            return replay.send(standIn, List.of(), List.of()).thenApply(reached -> {
                if (reached.position() <= position) {
                    throw error;
                }
                return reached;
            });
        }

        /** Only a record of events says how far repairs have come, and none made an entry before the next such record. */
        private CompletableFuture<Long> repairedAmong(List<HistoryRecord> page) {
            return page.isEmpty()
                    ? CompletableFuture.completedFuture(log.repairedBefore())
                    : page.stream()
                            .filter(record -> LogEntry.eventsOf(record) != null)
                            .findFirst()
                            .map(record -> CompletableFuture.completedFuture(LogEntry.repairedBefore(record)))
                            .orElseGet(() -> new Patience(replay.loop, PATIENCE_MILLIS)
                                    .with(() -> log.after(page.getLast().lastPosition()))
                                    .thenCompose(this::repairedAmong));
        }

        /** A replay queues every split for repair again. Those that the source had repaired by its end are dropped. */
        private CompletableFuture<?> end(long repairedLater) {
            long position = Math.max(repairedBefore.get(), repairedLater);
            return position > 0
                    ? replay.call(
                            standIn,
                            Method.REPLAY_REPAIRS,
                            (home, ref) -> new ReplayRepairs(home, ref, position).encode())
                    : CompletableFuture.completedFuture(null);
        }
    }
}
