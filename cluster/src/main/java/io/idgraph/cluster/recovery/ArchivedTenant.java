package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.logarchive.ArchivedRun;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.cluster.state.Leap;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A tenant's newest snapshot in its cluster's archive, and the archived log that follows it. Close it after use. */
record ArchivedTenant(Archive archive, SnapshotManifest snapshot, ArchivedLog log, ArchivedRun run) {
    /** Empty if the cluster has no archive, or that has no snapshot of the tenant. */
    static CompletableFuture<Optional<ArchivedTenant>> find(
            LeaderContext context, Patience patience, Archives archives, ScratchFile scratch, TenantEntry tenant) {
        BackupSetting setting = archives.setting();
        if (!setting.hasArchive()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        Archive archive = archives.open(setting.url());
        long lineage = tenant.lineage().id();
        // Later clusters may have gone on from other restores, which is not this tenant's history.
        long own =
                context.directory().backups().ownClusters().stream().findFirst().orElse(0L);
        return patience.with(() -> newestSnapshot(archive, own, lineage))
                .thenCompose(found -> found.map(saved -> patience.with(() -> SnapshotManifest.fetch(archive, saved))
                                .thenCompose(snapshot -> withLog(context.loop(), scratch, archive, snapshot))
                                .thenApply(Optional::of))
                        .orElse(CompletableFuture.completedFuture(Optional.empty())));
    }

    /** A cluster that was restored has no folder, or one in which a tenant that is set aside has got no snapshot. */
    private static CompletableFuture<Optional<SavedSnapshot>> newestSnapshot(
            Archive archive, long ownCluster, long lineage) {
        List<SavedSnapshot> newest = new ArrayList<>();
        return archive.clusters()
                .thenCompose(all -> Sweep.over(
                        all.stream()
                                .filter(cluster -> ownCluster == 0 || cluster <= ownCluster)
                                .toList(),
                        1,
                        cluster -> archive.snapshots(cluster, lineage)
                                .thenAccept(listing -> newest.addAll(listing.saved()))))
                .thenApply(_ -> newest.reversed().stream().findFirst());
    }

    private static CompletableFuture<ArchivedTenant> withLog(
            Loop loop, ScratchFile scratch, Archive archive, SnapshotManifest snapshot) {
        return ArchivedLog.load(
                        loop, scratch, archive, snapshot.id().cluster(), List.of(ArchivedLog.Start.of(snapshot)))
                .thenCompose(log -> log.runOf(snapshot.lineage().id())
                        .thenApply(run -> new ArchivedTenant(archive, snapshot, log, run)));
    }

    /** Whether the archived history goes through the end of the home's log. Before the snapshot only a leap can tell otherwise. */
    CompletableFuture<Boolean> continues(HomeRemains home) {
        long end = home.logEnd();
        if (end <= snapshot.position()) {
            return CompletableFuture.completedFuture(
                    end == snapshot.position()
                            ? home.digest() == snapshot.head().digest()
                            : Leap.eraOf(end) == Leap.eraOf(snapshot.position()));
        }
        return run.after(end - 1)
                .thenApply(records -> !records.isEmpty()
                        && records.getFirst().before() < end
                        && records.getFirst().link().digest() == home.digest());
    }

    /** Whether the record is the next in the archived history. */
    boolean leadsTo(HistoryRecord record) {
        return !record.link().isNone()
                && record.follows() == run.end()
                && record.link().previous()
                        == run.digest().orElse(snapshot.head().digest());
    }

    /** Reads every object of the snapshot, and fails unless all are sound. Those of the log have been read already. */
    CompletableFuture<Void> verify(Patience patience) {
        return Sweep.over(snapshot.objects(), name -> patience.with(() -> archive.get(name)));
    }

    void close() {
        log.close();
    }
}
