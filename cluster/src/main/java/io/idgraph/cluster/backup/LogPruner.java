package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Archives.Destination;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.SnapshotListing;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.rpc.Futures;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Deletes what belongs to no single living tenant: the shards' old logs, and the snapshots of tenants that are gone. */
final class LogPruner {
    private static final long REST_MILLIS = 10_000;
    private static final long RETRY_MILLIS = 60_000;
    private static final int SHARDS_AT_ONCE = 8;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final SnapshotSchedule schedule;
    private long nextAt = Long.MIN_VALUE;
    private long newsAt = Long.MIN_VALUE;
    private long prunedFor;
    private int deletionsPruned;

    LogPruner(BackupContext context, Destination destination, SnapshotSchedule schedule) {
        this.context = context;
        archive = destination.archive();
        cluster = destination.cluster();
        this.schedule = schedule;
    }

    void tick(Retention retention, LogSurvey survey) {
        if (context.loop().millis() < nextAt || !retention.isAgreed()) {
            return;
        }
        long neededFrom = Math.min(retention.nowMillis(), survey.begunMillis()) - retention.keepMillis();
        for (TenantBackup tenant : schedule.tenants()) {
            SnapshotListing listing = tenant.listing();
            if (listing == null) {
                return;
            }
            LogSurvey.Home home = survey.homeOf(tenant.tenant().id());
            for (SavedSnapshot snapshot : listing.saved()) {
                // One that nothing has followed needs no log, and has no value that has been erased.
                if (home == null || home.position() != snapshot.position()) {
                    neededFrom = Math.min(neededFrom, snapshot.id().begunMillis());
                }
            }
        }
        int deletions = context.directory().deletions().all().size();
        var news = new PruningNews(context, archive, cluster, PruningNews.awaiting(schedule, survey));
        // A pass lists every object, so it waits until enough can go, or a purge has waited as long.
        if (neededFrom >= prunedFor + retention.marginMillis() / 2
                || deletions != deletionsPruned
                || (!news.tenants().isEmpty() && context.loop().millis() >= newsAt + retention.marginMillis() / 2)) {
            prune(neededFrom, deletions, retention, news);
        }
    }

    private void prune(long neededFrom, int deletions, Retention retention, PruningNews news) {
        newsAt = context.loop().millis();
        nextAt = Long.MAX_VALUE;
        long before = neededFrom - retention.marginMillis();
        var datesLeft = new LongSummaryStatistics();
        CompletableFuture<Void> pass = context.requireInForce(cluster, retention)
                .thenCompose(_ -> LogObjectName.shards(archive, cluster))
                .thenCompose(shards -> Sweep.over(
                        shards, SHARDS_AT_ONCE, shard -> pruneLog(shard, before, retention.nowMillis(), datesLeft)))
                .thenCompose(_ -> pruneGone(retention))
                .thenCompose(_ -> news.send(before, datesLeft));
        Futures.whenDone(pass, (_, failure) -> {
            nextAt = context.loop().millis() + (failure == null ? REST_MILLIS : RETRY_MILLIS);
            if (failure == null) {
                prunedFor = neededFrom;
                deletionsPruned = deletions;
            }
        });
    }

    /**
     * Strictly from the start, since a hole that an interrupted pass left would pass for damage. So old objects can stay
     * behind one that is dated ahead, and {@code datesLeft} hears of all that stay.
     */
    private CompletableFuture<Void> pruneLog(int shard, long beforeMillis, long nowMillis, LongConsumer datesLeft) {
        return LogObjectName.list(archive, cluster, shard).thenCompose(names -> {
            List<LogObjectName> inOrder = names.stream()
                    .sorted(Comparator.comparingLong(LogObjectName::sequence))
                    .toList();
            List<LogObjectName> old = inOrder.stream()
                    .takeWhile(name -> name.millis() < beforeMillis)
                    .toList();
            inOrder.stream().skip(old.size()).mapToLong(LogObjectName::millis).forEach(datesLeft);
            return keepLastNumber(inOrder, old.size(), nowMillis)
                    .thenCompose(_ -> Sweep.over(old, 1, name -> archive.delete(name.text())));
        });
    }

    /** It stays as long as the next object, whose loss would otherwise pass for pruning. A full archive must do without. */
    private CompletableFuture<Void> keepLastNumber(List<LogObjectName> inOrder, int pruned, long nowMillis) {
        if (pruned == 0) {
            return CompletableFuture.completedFuture(null);
        }
        LogObjectName last = inOrder.get(pruned - 1);
        return pruned == inOrder.size()
                ? last.keepNumber(archive, nowMillis)
                : last.keepNumber(archive, inOrder.get(pruned).millis())
                        .exceptionally(Futures.fallingBackTo(() -> null));
    }

    private CompletableFuture<Void> pruneGone(Retention retention) {
        return archive.list(ArchivePaths.tenants(cluster))
                .thenCompose(children -> Sweep.over(
                        ArchivePaths.numbersAmong(children).stream()
                                .filter(lineage -> schedule.find(lineage) == null)
                                .toList(),
                        1,
                        lineage -> pruneGone(lineage, retention)));
    }

    private CompletableFuture<Void> pruneGone(long lineage, Retention retention) {
        var files = new SnapshotFiles(archive);
        boolean isDeleted = context.directory().deletions().coversLineage(lineage);
        return archive.snapshots(cluster, lineage)
                .thenCompose(found -> Sweep.over(
                                found.saved().stream()
                                        .filter(snapshot -> isDeleted || retention.hasOutlived(snapshot.id()))
                                        .toList(),
                                1,
                                files::delete)
                        .thenCompose(_ -> Sweep.over(
                                found.unfinished().stream()
                                        .filter(parts -> isDeleted || retention.isAbandoned(parts))
                                        .toList(),
                                1,
                                files::deleteParts)));
    }
}
