package io.idgraph.backup.replay;

import io.idgraph.backup.replay.ReplayMessages.BarStandIn;
import io.idgraph.backup.replay.ReplayMessages.ListStandInMembers;
import io.idgraph.backup.replay.ReplayMessages.SweepStandIn;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.epoch.LoneEpochs;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Commands.ReplayRecord;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Removes what later floors and horizons cover in a restored tenant, before it opens. A sweep goes on between the calls that ask for
 * it. One that fails is forgotten, so that the next call starts again and misses nothing.
 */
final class StandInSweeps {
    private static final long MILLIS_PER_CALL = 2_000;
    private static final long WITNESS_MILLIS = 10_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Supplier<IdentityService> service;
    private final Map<SweepStandIn, Sweep> byRequest = new HashMap<>();
    private final Map<Integer, CompletableFuture<Void>> lastTurns = new HashMap<>();

    StandInSweeps(LeaderContext context, Shards shards, Supplier<IdentityService> service) {
        this.service = service;
        this.context = context;
        this.shards = shards;
    }

    /** The answer says whether the sweep is done. */
    void serve(Calls calls) {
        calls.serve(Method.BAR_STAND_IN, (_, in) -> {
            var request = BarStandIn.read(in);
            var log = new Log(shards.leader(request.shard()), request.standIn());
            return log.extend(tenant -> {
                        Home home = tenant.ownership().require().rules();
                        return CompletableFuture.completedFuture(
                                request.bars().entriesFor(home.erasures(), request.keptThrough(), home.position()));
                    })
                    .thenApply(_ -> new ByteWriter());
        });
        calls.serve(Method.LIST_STAND_IN_MEMBERS, (_, in) -> {
            var request = ListStandInMembers.read(in);
            var log = new Log(shards.leader(request.shard()), request.standIn());
            return log.whenStill(tenant ->
                            log.inquire(tenant, reads -> reads.resolve(List.of(request.identifier()), true)))
                    .thenApply(found -> new ByteWriter()
                            .list(
                                    Optional.ofNullable(found.profiles().getFirst())
                                            .map(ProfileView::members)
                                            .orElse(List.of()),
                                    Identifier::writeTo));
        });
        calls.serve(Method.SWEEP_STAND_IN, (_, in) -> {
            var request = SweepStandIn.read(in);
            Shard shard = shards.leader(request.shard());
            TenantRef standIn = request.standIn();
            Horizons horizons = request.horizons();
            return latest(shard, standIn).thenCompose(tenant -> {
                byRequest
                        .keySet()
                        .removeIf(asked ->
                                context.directory().cachedTenant(asked.standIn().id()) == null);
                Sweep sweep = byRequest.get(request);
                if (sweep == null) {
                    var search =
                            new SweepSearch(tenant.ownership().require().rules().policy(), horizons, 0);
                    sweep = new Sweep(request, new Log(shard, standIn), search);
                    byRequest.put(request, sweep);
                    sweep.step();
                }
                return await(sweep);
            });
        });
    }

    private CompletableFuture<ByteWriter> await(Sweep sweep) {
        CompletableFuture<Void> waited = Futures.sleep(context.loop(), MILLIS_PER_CALL);
        Futures.forward(sweep.ended, waited);
        return waited.whenComplete((_, _) -> {
                    if (sweep.ended.isDone()) {
                        byRequest.remove(sweep.request, sweep);
                    }
                })
                .thenApply(_ -> new ByteWriter().bool(sweep.ended.isDone()));
    }

    private static CompletableFuture<TenantReplica> latest(Shard shard, TenantRef standIn) {
        return shard.latestIfAny(standIn.id()).thenApply(found -> found.orElseThrow(ServiceException::tryOtherNode));
    }

    private final class Sweep {
        private final SweepStandIn request;
        private final Log log;
        private final SweepSearch search;
        private final CompletableFuture<Void> ended = new CompletableFuture<>();

        Sweep(SweepStandIn request, Log log, SweepSearch search) {
            this.request = request;
            this.log = log;
            this.search = search;
        }

        void step() {
            Futures.whenDone(
                    log.extend(tenant -> log.inquire(tenant, search::nextStep)
                            .thenCompose(expiries -> withoutSurvivors(expiries, tenant))),
                    (_, thrown) -> {
                        if (thrown != null) {
                            ended.completeExceptionally(thrown);
                        } else if (search.isDone()) {
                            ended.complete(null);
                        } else {
                            context.loop().execute(this::step);
                        }
                    });
        }

        private CompletableFuture<EventBatch> withoutSurvivors(EventBatch expiries, TenantReplica tenant) {
            if (request.witness() == StandIns.NO_TENANT) {
                return CompletableFuture.completedFuture(expiries);
            }
            return new Patience(context.loop(), WITNESS_MILLIS).with(() -> {
                TenantEntry witness = context.directory().cachedTenant(request.witness());
                return witness == null
                        ? context.directory()
                                .refresh(context.deadline())
                                .thenCompose(_ -> ServiceException.failed(
                                        Failure.UNAVAILABLE,
                                        "its source was deleted or recovered meanwhile; try again"))
                        : new SweepSurvivors(service.get(), witness)
                                .dropFrom(expiries, due -> log.inquire(tenant, reads -> reads.resolve(due, false)));
            });
        }
    }

    /** Reads a stand-in, and adds to its log. */
    private final class Log {
        private final Shard shard;
        private final TenantRef standIn;
        private final LoneEpochs epochs;

        Log(Shard shard, TenantRef standIn) {
            this.shard = shard;
            this.standIn = standIn;
            epochs = new LoneEpochs(context, shard, standIn, new EpochSender(context, shard, standIn));
        }

        /** Only the position shows what was appended, so calls take turns. A repeated one would else count another's entries as its own. */
        CompletableFuture<Void> extend(Function<TenantReplica, CompletableFuture<EventBatch>> entries) {
            var turn = new CompletableFuture<Void>();
            CompletableFuture<Void> before = lastTurns.put(standIn.id(), turn);
            return (before == null ? CompletableFuture.<Void>completedFuture(null) : before)
                    .thenCompose(_ -> whenStill(entries))
                    .thenCompose(this::append)
                    .whenComplete((_, _) -> {
                        lastTurns.remove(standIn.id(), turn);
                        turn.complete(null);
                    });
        }

        /** Once the slices have every epoch. */
        private <T> CompletableFuture<T> whenStill(Function<TenantReplica, CompletableFuture<T>> work) {
            return Futures.attempt(() -> latest(shard, standIn))
                    .thenCompose(
                            tenant -> epochs.sender().deliver(tenant.ownership().require()))
                    .thenCompose(_ -> latest(shard, standIn))
                    .thenCompose(work);
        }

        /** The home's shard takes no questions about an unfinished tenant, so its part is read in place. */
        private <R> CompletableFuture<R> inquire(
                TenantReplica tenant, Function<ReadPlanner, ScatterGather<R>> inquiry) {
            HomeReplica home = tenant.ownership().require();
            var point = ReadPoint.awaiting(home.publish(home.view()));
            var here = SliceQuestions.inPlace(tenant, home);
            var elsewhere = context.questions()
                    .forReader(new Address(shard.id(), standIn.id()), point, false, context.deadline());
            return InquiryRunner.run(
                    inquiry.apply(point.planner(tenant.keys())),
                    (to, question) -> (to == Placement.HOME || to == shard.id() ? here : elsewhere).ask(to, question));
        }

        /** An epoch may take only the first of the entries. */
        private CompletableFuture<Void> append(EventBatch entries) {
            if (entries.count() == 0) {
                return CompletableFuture.completedFuture(null);
            }
            return whenStill(tenant -> {
                HomeReplica home = tenant.ownership().require();
                long after = home.view().position();
                var record = new HistoryRecord(
                        standIn.id(),
                        after + entries.count(),
                        entries.count(),
                        LogEntry.encode(entries).reader());
                CompletableFuture<?> saved = home.isWhole()
                        ? shard.propose(new ReplayRecord(after, record).commandFor(standIn))
                        : epochs.replay(home, home.view(), List.of(record));
                return saved.thenCompose(_ -> whenStill(later -> {
                    int taken = (int) (later.ownership().require().view().position() - after);
                    if (taken < 0 || taken > entries.count()) {
                        throw new ServiceException(Failure.UNAVAILABLE, "the shard's leader changed");
                    }
                    return taken == entries.count()
                            ? CompletableFuture.completedFuture(null)
                            : append(entries.slice(taken, entries.count()));
                }));
            });
        }
    }
}
