package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.logarchive.ArchivedRun;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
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
        return patience.with(() -> archive.snapshots(setting.cluster(), lineage))
                .thenCompose(listing -> {
                    if (listing.saved().isEmpty()) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    return patience.with(() -> SnapshotManifest.fetch(
                                    archive, listing.saved().getLast()))
                            .thenCompose(snapshot -> ArchivedLog.load(
                                            context.loop(),
                                            scratch,
                                            archive,
                                            setting.cluster(),
                                            List.of(ArchivedLog.Start.of(snapshot)))
                                    .thenCompose(log -> log.runOf(lineage)
                                            .thenApply(run ->
                                                    Optional.of(new ArchivedTenant(archive, snapshot, log, run)))));
                });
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
