package io.idgraph.cluster.census;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.ArchivedKeys;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.cluster.snapshot.NewEras;
import io.idgraph.cluster.state.Leap;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** What a census asks of the cluster's archive, if it has one. The futures fail while that is out of reach. */
final class CensusArchive {
    private static final long COMMIT_MILLIS = 10_000;

    private final Loop loop;
    private final Archives archives;
    private final BackupCatalog backups;
    private final NewEras eras;
    private final Deletions deletions;

    /** By lineage. Closed shards add nothing to the archive, so one reading does for all the rounds of a census. */
    private Map<Long, Long> lastPositions = Map.of();

    private int readFor;

    CensusArchive(LeaderContext context, Archives archives) {
        this.archives = archives;
        loop = context.loop();
        backups = context.directory().backups();
        deletions = context.directory().deletions();
        eras = new NewEras(context);
    }

    /** One that no other restore has got or is seen to have leapt to, whatever the clocks say. It is 0 without an archive. */
    CompletableFuture<Long> claimEra(long onRecord, List<TenantEntry> tenants) {
        if (!backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(0L);
        }
        Archive archive = archives.open(backups.setting().url());
        Map<Long, Long> found = new HashMap<>();
        return archive.clusters()
                .thenCompose(all -> Sweep.over(all, 1, cluster -> readSnapshots(archive, cluster, tenants, found)))
                .thenCompose(_ -> eras.claimAtOnce(
                        archive, found.values().stream().map(Leap::eraOf).reduce(onRecord, Math::max)));
    }

    /** Has the directory take the archive's revocations. Gives false if there is no archive, or it may lack some. */
    CompletableFuture<Boolean> applyRevocations() {
        return !backups.setting().hasArchive()
                ? CompletableFuture.completedFuture(false)
                : new ArchivedKeys(loop, archives, backups)
                        .revocations()
                        .thenCompose(revoked -> backups.revoke(revoked.hashes(), loop.millis() + COMMIT_MILLIS)
                                .thenApply(_ -> revoked.areComplete()));
    }

    /** Has the directory take the archive's deletions. Any that ends a tenant begins the census again. */
    CompletableFuture<Void> applyDeletions(OpenCensus census) {
        if (!census.coversAll() || !backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(null);
        }
        long own = backups.ownClusters().stream().findFirst().orElse(0L);
        return Registers.read(archives.open(backups.setting().url())).thenCompose(registers -> {
            List<Deletion> missing = registers.deletedFor(own).stream()
                    .filter(deletion ->
                            !deletions.coversLineage(deletion.lineage().id()))
                    .toList();
            return missing.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : deletions.commit(missing, loop.millis() + COMMIT_MILLIS).thenAccept(_ -> {});
        });
    }

    /** By lineage, the last positions in what these shards have forgotten archiving, and in these tenants' snapshots and removals. */
    CompletableFuture<Map<Long, Long>> lastPositions(
            OpenCensus census, List<ShardReport> reports, List<TenantEntry> tenants) {
        if (!backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        if (readFor == census.number()) {
            return CompletableFuture.completedFuture(lastPositions);
        }
        Archive archive = archives.open(backups.setting().url());
        Map<Long, Long> found = new HashMap<>();
        return Sweep.over(
                        backups.ownClusters(),
                        1,
                        cluster -> readLogs(archive, cluster, census, reports, found)
                                .thenCompose(_ -> readSnapshots(archive, cluster, tenants, found)))
                .thenCompose(_ -> readRemovals(archive, census, tenants, found))
                .thenApply(_ -> {
                    readFor = census.number();
                    lastPositions = found;
                    return found;
                });
    }

    private static CompletableFuture<Void> readLogs(
            Archive archive, long cluster, OpenCensus census, List<ShardReport> reports, Map<Long, Long> found) {
        Map<Integer, Long> objectsKnown = reports.stream()
                .filter(report -> report.archivedUnder() == cluster)
                .collect(Collectors.toMap(ShardReport::shard, ShardReport::objectsArchived));
        return LogObjectName.shards(archive, cluster)
                .thenCompose(shards -> Sweep.over(
                        shards.stream().filter(census::covers).toList(),
                        1,
                        shard -> ArchivedLog.lastPositions(
                                        archive, cluster, shard, objectsKnown.getOrDefault(shard, 0L))
                                .thenAccept(last -> last.forEach(
                                        (lineage, position) -> found.merge(lineage, position, Math::max)))));
    }

    private static CompletableFuture<Void> readSnapshots(
            Archive archive, long cluster, List<TenantEntry> tenants, Map<Long, Long> found) {
        return Sweep.over(
                tenants,
                tenant -> archive.snapshots(cluster, tenant.lineage().id())
                        .thenAccept(listing -> listing.saved()
                                .forEach(snapshot ->
                                        found.merge(tenant.lineage().id(), snapshot.position(), Math::max))));
    }

    /** A tenant that lacks one is set aside like any that lacks archived entries, and its recovery applies it. */
    private CompletableFuture<Void> readRemovals(
            Archive archive, OpenCensus census, List<TenantEntry> tenants, Map<Long, Long> found) {
        long own = backups.ownClusters().stream().findFirst().orElse(0L);
        // Only a cluster that has gone back whole can lack those of other folders.
        CompletableFuture<Function<TenantEntry, List<ArchivedBars>>> folders = census.coversAll()
                ? Registers.read(archive)
                        .thenApply(all -> tenant -> all.barsFor(archive, own, tenant.name(), tenant.lineage()))
                : CompletableFuture.completedFuture(tenant ->
                        List.of(new ArchivedBars(archive, own, tenant.lineage().id())));
        return folders.thenCompose(of -> Sweep.over(
                tenants,
                tenant -> Sweep.over(
                        of.apply(tenant),
                        folder -> folder.lastPosition()
                                .thenAccept(
                                        position -> found.merge(tenant.lineage().id(), position, Math::max)))));
    }
}
