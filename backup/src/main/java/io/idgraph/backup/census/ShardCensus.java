package io.idgraph.backup.census;

import io.idgraph.backup.census.CensusMessages.CensusOrder;
import io.idgraph.backup.census.CensusMessages.ObeyCensus;
import io.idgraph.backup.census.CensusMessages.OpenShard;
import io.idgraph.backup.census.CensusMessages.SetAsideOrder;
import io.idgraph.backup.census.CensusMessages.YieldOrder;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A shard leader's part in a census: it asks for one while the shard is closed, reports, and carries out the verdicts. */
public final class ShardCensus {
    /** Longer than the end of a census takes to reach the shards. */
    private static final long PERIOD_MILLIS = 2_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Sequencers sequencers;
    private Set<Integer> waitedInVain = Set.of();

    public ShardCensus(LeaderContext context, Shards shards, Sequencers sequencers) {
        this.context = context;
        this.shards = shards;
        this.sequencers = sequencers;
    }

    public void start(Calls calls) {
        calls.serve(Method.REPORT_FOR_CENSUS, (_, in) -> report(in.smallVarint()));
        calls.serve(Method.OBEY_CENSUS, (_, in) -> obey(ObeyCensus.read(in)));
        calls.serve(Method.OPEN_SHARD, (_, in) -> {
            var request = OpenShard.read(in);
            return shards.leaderEvenIfClosed(request.shard())
                    .open(request.closure(), request.era())
                    .thenApply(_ -> new ByteWriter());
        });
        context.loop().every(PERIOD_MILLIS, this::askIfForgotten);
    }

    /** The census's taker may have stopped just before it opened the shards. */
    private void askIfForgotten() {
        OpenCensus census = context.directory().censuses().open();
        Set<Integer> before = waitedInVain;
        waitedInVain = shards.all().stream()
                .filter(shard -> shard.isClosed() && shard.group().isLeader())
                .map(Shard::id)
                .filter(shard -> census == null || !census.covers(shard))
                .collect(Collectors.toCollection(TreeSet::new));
        waitedInVain.stream()
                .filter(before::contains)
                .forEach(shard -> Futures.detach(context.directory().censuses().askFor(shard, context.deadline())));
    }

    /** This node must know of the census first, so that the homes which wait for it are at rest. */
    private CompletableFuture<ByteWriter> report(int id) {
        shards.leaderEvenIfClosed(id);
        return context.directory().refresh(context.deadline()).thenCompose(_ -> {
            Shard shard = shards.leaderEvenIfClosed(id);
            sequencers.holdForCensus(shard);
            return shard.group().readBarrier().thenCompose(_ -> {
                long generation = shard.group().generation();
                ArchiveMarks marks = shard.histories().archived();
                List<CompletableFuture<Part>> parts = List.copyOf(shard.tenants()).stream()
                        .map(tenant -> (tenant.hasWork()
                                        ? tenant.untilCaughtUp()
                                        : CompletableFuture.completedFuture(null))
                                .thenApply(_ -> Part.of(id, tenant)))
                        .toList();
                return Futures.all(parts)
                        .thenApply(_ -> new ShardReport(
                                        id,
                                        generation,
                                        shard.closure(),
                                        marks.cluster(),
                                        shard.objectsRemembered(),
                                        parts.stream()
                                                .map(CompletableFuture::join)
                                                .toList())
                                .writeTo(new ByteWriter()));
            });
        });
    }

    private CompletableFuture<ByteWriter> obey(ObeyCensus request) {
        Shard shard = shards.leaderEvenIfClosed(request.shard());
        List<CompletableFuture<?>> proposed = new ArrayList<>();
        for (CensusOrder order : request.orders()) {
            proposed.add(
                    switch (order) {
                        case YieldOrder(var tenant, var body) -> shard.propose(body.commandFor(tenant));
                        case SetAsideOrder(var tenant, var cause, var policy) -> shard.setAside(tenant, cause, policy);
                    });
        }
        return Futures.all(proposed).thenApply(_ -> new ByteWriter());
    }
}
