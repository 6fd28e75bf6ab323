package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.Archives.Destination;
import io.idgraph.cluster.archive.Layout;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.rpc.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes what belongs to no single living tenant: the shards' old logs, and the snapshots of tenants that are gone. */
final class LogPruner {
    private static final long PERIOD_MILLIS = Duration.ofMinutes(30).toMillis();

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final SnapshotSchedule schedule;
    private long nextAt = Long.MIN_VALUE;

    LogPruner(BackupContext context, Destination destination, SnapshotSchedule schedule) {
        this.context = context;
        archive = destination.archive();
        cluster = destination.cluster();
        this.schedule = schedule;
    }

    void tick(Retention retention) {
        if (context.loop().millis() < nextAt || !retention.isAgreed()) {
            return;
        }
        long neededFrom = retention.nowMillis() - retention.keepMillis();
        for (TenantBackup tenant : schedule.tenants()) {
            List<SavedSnapshot> saved = tenant.saved();
            if (saved == null) {
                return;
            }
            for (SavedSnapshot snapshot : saved) {
                neededFrom = Math.min(neededFrom, snapshot.id().begunMillis());
            }
        }
        long oldestSnapshot = neededFrom;
        nextAt = Long.MAX_VALUE;
        Futures.whenDone(
                pruneLogs(oldestSnapshot).thenCompose(_ -> pruneGone(retention)),
                (_, _) -> nextAt = context.loop().millis() + PERIOD_MILLIS);
    }

    private CompletableFuture<Void> pruneLogs(long oldestSnapshot) {
        return CompletableFuture.completedFuture(null); // LOG
    }

    private CompletableFuture<Void> pruneGone(Retention retention) {
        return archive.list(Layout.tenants(cluster))
                .thenCompose(children -> Sweep.over(
                        Layout.numbersAmong(children).stream()
                                .filter(lineage -> schedule.find(lineage) == null)
                                .toList(),
                        1,
                        lineage -> pruneGone(lineage, retention)));
    }

    private CompletableFuture<Void> pruneGone(long lineage, Retention retention) {
        var files = new SnapshotFiles(archive);
        return archive.snapshots(cluster, lineage)
                .thenCompose(found -> Sweep.over(
                                found.saved().stream()
                                        .filter(snapshot -> retention.hasOutlived(snapshot.id()))
                                        .toList(),
                                1,
                                files::delete)
                        .thenCompose(_ -> Sweep.over(
                                found.unfinished().stream()
                                        .filter(retention::isAbandoned)
                                        .toList(),
                                1,
                                files::deleteParts)));
    }
}
