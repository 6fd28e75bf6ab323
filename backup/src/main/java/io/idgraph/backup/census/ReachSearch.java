package io.idgraph.backup.census;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.ArchivedExtent;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds each tenant's {@link Reach}: in its snapshots and removals, and in what the shards have forgotten archiving. */
final class ReachSearch {
    /** @param histories where it may have gone on, latest first */
    record Sought(int tenant, List<TenantFolder> histories, List<ArchivedBars> removals) {}

    /** A log object that is missing or damaged. Nothing says whose records it held. */
    private record Hole(long cluster, int shard, long sequence, String cause) {
        boolean mayFollow(SnapshotManifest snapshot) {
            return cluster > snapshot.id().cluster()
                    || (cluster == snapshot.id().cluster()
                            && sequence >= snapshot.logBefore().objectsOf(shard));
        }
    }

    private final Archive archive;
    private final OpenCensus census;
    private final List<ShardReport> reports;
    private final LongFunction<Optional<String>> doubtAfter;
    private final Map<TenantFolder, Long> logged = new HashMap<>();
    private final List<Hole> holes = new ArrayList<>();

    /** @param doubtAfter takes the last cluster that has a snapshot of a tenant, or 0 */
    ReachSearch(
            Archive archive, OpenCensus census, List<ShardReport> reports, LongFunction<Optional<String>> doubtAfter) {
        this.archive = archive;
        this.census = census;
        this.reports = reports;
        this.doubtAfter = doubtAfter;
    }

    /** By tenant. */
    CompletableFuture<Map<Integer, Reach>> find(List<Sought> tenants) {
        List<Long> clusters = tenants.stream()
                .flatMap(tenant -> tenant.histories().stream())
                .map(TenantFolder::cluster)
                .distinct()
                .toList();
        Map<Integer, Reach> found = new HashMap<>();
        return Sweep.over(clusters, 1, this::readLogs)
                .thenCompose(_ -> Sweep.over(
                        tenants, sought -> reachOf(sought).thenAccept(reach -> found.put(sought.tenant(), reach))))
                .thenApply(_ -> found);
    }

    private CompletableFuture<Void> readLogs(long cluster) {
        Map<Integer, Long> objectsKnown = reports.stream()
                .filter(report -> report.archivedUnder() == cluster)
                .collect(Collectors.toMap(ShardReport::shard, ShardReport::objectsArchived));
        return extentOf(cluster)
                .thenCompose(extent -> LogObjectName.shards(archive, cluster)
                        .thenCompose(shards -> Sweep.over(
                                Stream.concat(shards.stream(), extent.objects().keySet().stream())
                                        .distinct()
                                        .filter(census::covers)
                                        .toList(),
                                1,
                                shard -> LogObjectName.list(archive, cluster, shard)
                                        .thenCompose(names -> {
                                            long first = objectsKnown.getOrDefault(shard, 0L);
                                            long written = extent.objectsOf(shard);
                                            if (written > first
                                                    && names.stream()
                                                            .noneMatch(name -> name.sequence() >= written - 1)) {
                                                holes.add(new Hole(
                                                        cluster,
                                                        shard,
                                                        written - 1,
                                                        "the archive " + archive.url() + " lacks the newest objects in "
                                                                + ArchivePaths.log(cluster, shard)));
                                            }
                                            return readLog(names, first);
                                        }))));
    }

    private CompletableFuture<LogExtent> extentOf(long cluster) {
        CompletableFuture<ArchivedExtent.Ends> reading = new ArchivedExtent(archive, cluster).fetch();
        return Archive.flawIn(reading).thenApply(flaw -> {
            flaw.ifPresent(cause -> holes.add(new Hole(cluster, 0, Long.MAX_VALUE, cause)));
            return flaw.isEmpty() ? reading.join().log() : LogExtent.UNKNOWN;
        });
    }

    private CompletableFuture<Void> readLog(List<LogObjectName> names, long first) {
        LogObjectName.afterMissing(names).stream()
                .filter(name -> name.sequence() > first)
                .forEach(name -> holes.add(new Hole(
                        name.cluster(), name.shard(), name.sequence() - 1, name.lackOfPredecessorIn(archive))));
        return Sweep.over(
                names.stream().filter(name -> name.sequence() >= first).toList(), this::read);
    }

    private CompletableFuture<Void> read(LogObjectName name) {
        CompletableFuture<Void> reading = ArchivedLog.lastPositions(archive, name)
                .thenAccept(last -> last.forEach((lineage, position) ->
                        logged.merge(new TenantFolder(name.cluster(), lineage), position, Math::max)));
        return Archive.flawIn(reading)
                .thenAccept(flaw -> flaw.ifPresent(
                        cause -> holes.add(new Hole(name.cluster(), name.shard(), name.sequence(), cause))));
    }

    private CompletableFuture<Reach> reachOf(Sought sought) {
        var last = new LongAccumulator(Math::max, 0);
        List<SavedSnapshot> newestFirst = new ArrayList<>();
        sought.histories().forEach(folder -> last.accumulate(logged.getOrDefault(folder, 0L)));
        return Sweep.over(sought.removals(), folder -> folder.lastPosition().thenAccept(last::accumulate))
                .thenCompose(_ -> Sweep.over(
                        sought.histories(),
                        1,
                        folder -> archive.snapshots(folder.cluster(), folder.lineage())
                                .thenAccept(listing ->
                                        newestFirst.addAll(listing.saved().reversed()))))
                .thenCompose(_ -> holeAfter(newestFirst, sought))
                .thenApply(hole -> {
                    newestFirst.forEach(snapshot -> last.accumulate(snapshot.position()));
                    long latest = newestFirst.isEmpty()
                            ? 0
                            : newestFirst.getFirst().id().cluster();
                    return new Reach(
                            last.get(), hole.or(() -> doubtAfter.apply(latest)).orElse(null));
                });
    }

    /** The cause of one that the tenant's newest snapshot does not make up for. */
    private CompletableFuture<Optional<String>> holeAfter(List<SavedSnapshot> newestFirst, Sought sought) {
        List<Hole> open = holes.stream()
                .filter(hole -> sought.histories().stream().anyMatch(folder -> folder.cluster() == hole.cluster()))
                .collect(Collectors.toCollection(ArrayList::new));
        CompletableFuture<?> narrowed = open.isEmpty() || newestFirst.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : Archive.flawIn(SnapshotManifest.fetch(archive, newestFirst.getFirst())
                        .thenAccept(snapshot -> open.removeIf(hole -> !hole.mayFollow(snapshot))));
        return narrowed.thenApply(_ -> open.stream().findFirst().map(Hole::cause));
    }
}
