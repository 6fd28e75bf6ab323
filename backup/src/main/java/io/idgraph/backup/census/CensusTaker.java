package io.idgraph.backup.census;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.census.CensusMessages.CensusOrder;
import io.idgraph.backup.census.CensusMessages.ObeyCensus;
import io.idgraph.backup.census.CensusMessages.OpenShard;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the open census while this node leads the control group: asks every shard, has the unsound tenants set aside,
 * saves the verdicts, and opens the shards. Any step may be repeated, by any node.
 *
 * <p>Shards answer at different moments, so a home that is moving can seem lost or doubled. Nothing is set aside or
 * cleared unless two rounds in a row have found those parts exactly the same.
 */
public final class CensusTaker {
    private static final Logger LOG = LoggerFactory.getLogger(CensusTaker.class);
    private static final long PERIOD_MILLIS = 200;
    private static final long REST_AFTER_FAILURE_MILLIS = 1_000;

    private final LeaderContext context;
    private final Directory directory;
    private final Censuses censuses;
    private final CensusArchive archive;

    private long nextRoundMillis = Long.MIN_VALUE;
    private Set<Part> foundBefore = Set.of();
    private @Nullable String obstacle;

    public CensusTaker(LeaderContext context, Archives archives) {
        this.context = context;
        archive = new CensusArchive(context, archives);
        directory = context.directory();
        censuses = directory.censuses();
    }

    public void start() {
        context.loop().every(PERIOD_MILLIS, this::beginRoundIfDue);
    }

    public List<Problem> problems() {
        OpenCensus census = censuses.open();
        if (census == null || obstacle == null || !censuses.isTakenHere()) {
            return List.of();
        }
        String who = census.coversAll() ? "all tenants" : "the tenants on shards " + census.shards();
        return List.of(new Problem(
                "census_waiting",
                who + " serve nothing until a census has checked them, and that cannot end yet: " + obstacle));
    }

    private void beginRoundIfDue() {
        OpenCensus census = censuses.open();
        if (census == null || !censuses.isTakenHere()) {
            obstacle = null;
            foundBefore = Set.of();
        } else if (context.loop().millis() >= nextRoundMillis) {
            nextRoundMillis = Long.MAX_VALUE;
            Futures.whenDone(Futures.attempt(() -> round(census)), (_, failure) -> {
                obstacle = failure == null ? null : failure.getMessage();
                nextRoundMillis = context.loop().millis() + (failure == null ? 0 : REST_AFTER_FAILURE_MILLIS);
            });
        }
    }

    private CompletableFuture<Void> round(OpenCensus census) {
        List<CompletableFuture<ShardReport>> asked = Stream.concat(
                        directory.shards().stream(), census.shards().stream())
                .distinct()
                .sorted()
                .map(shard -> call(shard, Method.REPORT_FOR_CENSUS, new ByteWriter().varint(shard))
                        .thenApply(ShardReport::read))
                .toList();
        return Futures.all(asked)
                .thenCompose(_ -> archive.applyDeletions(
                        census,
                        ShardReport.areAllOpen(
                                asked.stream().map(CompletableFuture::join).toList())))
                .thenCompose(_ -> directory.refresh(context.deadline()))
                .thenCompose(_ -> judge(
                        census, asked.stream().map(CompletableFuture::join).toList()));
    }

    private CompletableFuture<Void> judge(OpenCensus census, List<ShardReport> reports) {
        for (ShardReport report : reports) {
            if (report.generation() < directory.generationOf(report.shard())) {
                throw new ServiceException(Failure.UNAVAILABLE, "shard " + report.shard() + " has not reopened");
            }
            if (report.isClosed() && !census.covers(report.shard())) {
                return censuses.askFor(report.shard(), context.deadline());
            }
        }
        if (!census.equals(censuses.open())) {
            return CompletableFuture.completedFuture(null);
        }
        var tally = new Tally(
                census,
                reports,
                censuses.listed(),
                ref -> directory.isReplaced(ref.id(), ref.seed()),
                ref -> directory.deletions().covers(ref.id(), ref.seed()));
        return archive.reaches(census, reports, tally.mayHaveLostEntries())
                .thenApply(reaches -> tally.rulings(reaches, censuses::verdictOn, directory.lossSeconds()))
                .thenCompose(rulings -> {
                    Set<Part> before = foundBefore;
                    foundBefore = rulings.stream()
                            .flatMap(ruling -> ruling.parts().stream())
                            .collect(Collectors.toSet());
                    return before.containsAll(foundBefore)
                            ? end(census, reports, rulings, tally.givenUp())
                            : CompletableFuture.completedFuture(null);
                });
    }

    private CompletableFuture<Void> end(
            OpenCensus census, List<ShardReport> reports, List<Ruling> rulings, List<Integer> givenUp) {
        List<CensusResult.Finding> findings =
                rulings.stream().map(Ruling::finding).toList();
        return order(rulings)
                .thenCompose(_ -> census.coversAll()
                        ? archive.restoreAccess(findings, ShardReport.areAllOpen(reports))
                        : CompletableFuture.completedFuture(false))
                .thenCompose(revoked -> (census.coversAll() && !ShardReport.areAllOpen(reports)
                                ? archive.claimEra(eraOnRecord(reports, findings), censuses.listed())
                                : CompletableFuture.completedFuture(0L))
                        .thenApply(era ->
                                new CensusResult(census.number(), findings, givenUp, revoked, Math.toIntExact(era))))
                .thenCompose(result -> censuses.end(result, context.deadline()))
                .thenRun(() -> LOG.warn(
                        "The census has ended. Of {} tenants that it concerned, {} are set aside. See idgraph census",
                        findings.size(),
                        findings.stream()
                                .filter(finding -> !finding.verdict().isSound())
                                .count()))
                .thenCompose(_ -> Futures.all(reports.stream()
                        .filter(ShardReport::isClosed)
                        .map(closed -> call(
                                closed.shard(),
                                Method.OPEN_SHARD,
                                new OpenShard(closed.shard(), closed.closure(), eraOf(closed, census)).encode()))
                        .toList()));
    }

    private long eraOnRecord(List<ShardReport> reports, List<CensusResult.Finding> findings) {
        return Stream.concat(
                        reports.stream().map(ShardReport::closure),
                        findings.stream()
                                .map(finding ->
                                        CounterJump.eraOf(finding.verdict().furthest())))
                .reduce((long) directory.lossSeconds(), Math::max);
    }

    /** A shard that a restore has closed may open only with a later census, if the taker of the first one stopped. */
    private int eraOf(ShardReport closed, OpenCensus census) {
        boolean isRestored =
                census.coversAll() || closed.generation() <= directory.generationOf(ShardEntry.CONTROL_GROUP);
        return isRestored ? directory.lossSeconds() : 0;
    }

    private CompletableFuture<Void> order(List<Ruling> rulings) {
        SortedMap<Integer, List<CensusOrder>> orders = new TreeMap<>();
        rulings.forEach(ruling -> ruling.parts()
                .forEach(part -> orders.computeIfAbsent(part.shard(), _ -> new ArrayList<>())
                        .add(ruling.orderFor(part))));
        return Futures.all(orders.entrySet().stream()
                .map(order -> call(
                        order.getKey(), Method.OBEY_CENSUS, new ObeyCensus(order.getKey(), order.getValue()).encode()))
                .toList());
    }

    private CompletableFuture<ByteReader> call(int shard, Method method, ByteWriter request) {
        return context.groups().toLeader(shard, method, request, context.deadline());
    }
}
