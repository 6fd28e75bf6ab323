package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.Archives.Destination;
import io.idgraph.cluster.archive.Layout;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.rpc.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes what belongs to no single living tenant: the shards' old logs, and the snapshots of tenants that are gone. */
final class LogPruner {
    /** A pass lists every object, so it waits until this much more can go. */
    private static final long STEP_MILLIS = Duration.ofMinutes(30).toMillis();

    private static final long RETRY_MILLIS = 60_000;
    private static final int SHARDS_AT_ONCE = 8;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final SnapshotSchedule schedule;
    private long nextAt = Long.MIN_VALUE;
    private long prunedFor;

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
        if (neededFrom >= prunedFor + STEP_MILLIS) {
            prune(neededFrom, retention);
        }
    }

    private void prune(long oldestSnapshot, Retention retention) {
        nextAt = Long.MAX_VALUE;
        Futures.whenDone(pruneLogs(oldestSnapshot, retention).thenCompose(_ -> pruneGone(retention)), (_, failure) -> {
            nextAt = context.loop().millis() + RETRY_MILLIS;
            prunedFor = failure == null ? oldestSnapshot : prunedFor;
        });
    }

    private CompletableFuture<Void> pruneLogs(long oldestSnapshot, Retention retention) {
        long before = oldestSnapshot - LogObjectName.CLOCK_MARGIN_MILLIS;
        return LogObjectName.shards(archive, cluster)
                .thenCompose(shards ->
                        Sweep.over(shards, SHARDS_AT_ONCE, shard -> pruneLog(shard, before, retention.nowMillis())));
    }

    /** Strictly from the start, since a hole that an interrupted pass left would pass for damage. */
    private CompletableFuture<Void> pruneLog(int shard, long beforeMillis, long nowMillis) {
        return LogObjectName.list(archive, cluster, shard).thenCompose(names -> {
            List<LogObjectName> old = names.stream()
                    .sorted(Comparator.comparingLong(LogObjectName::sequence))
                    .takeWhile(name -> name.millis() < beforeMillis)
                    .toList();
            boolean takesLast = !old.isEmpty() && old.size() == names.size();
            return (takesLast ? old.getLast().keepNumber(archive, nowMillis) : CompletableFuture.completedFuture(null))
                    .thenCompose(_ -> Sweep.over(old, 1, name -> archive.delete(name.text())));
        });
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
