package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.backup.archive.Fence;
import io.idgraph.backup.archive.SnapshotListing;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.logarchive.Thinning;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Verdict;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Deletes what belongs to no single living tenant: the shards' old logs, and the snapshots of tenants that are gone. */
final class LogPruner {
    private static final long REST_MILLIS = 10_000;
    private static final long RETRY_MILLIS = 60_000;
    private static final int SHARDS_AT_ONCE = 8;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private final SnapshotSchedule schedule;
    private final OpenUploads uploads;
    private long nextAt = Long.MIN_VALUE;
    private long newsAt = Long.MIN_VALUE;
    private long prunedFor;
    private long deletedFor;
    private int deletionsPruned;
    private List<PruningNews.Awaiting> awaiting = List.of();

    private record Needs(NeededLog ofLaggards, NeededLog ofOthers) {}

    LogPruner(BackupContext context, Destination destination, SnapshotSchedule schedule) {
        this.context = context;
        archive = destination.archive();
        cluster = destination.cluster();
        this.schedule = schedule;
        uploads = new OpenUploads(archive, cluster, schedule);
    }

    void tick(Retention retention, LogSurvey survey) {
        if (context.loop().millis() < nextAt
                || !retention.mayExpire()
                || context.directory().censuses().open() != null) {
            return;
        }
        long windowFrom = Math.min(retention.nowMillis(), survey.begunMillis()) - retention.keepMillis();
        long neededFrom = windowFrom;
        // Tenants that have missed their snapshots, as when they are set aside, keep only their own records.
        Map<Long, Long> laggards = new HashMap<>();
        var needs = new Needs(new NeededLog(archive, survey.extent()), new NeededLog(archive, survey.extent()));
        for (TenantBackup tenant : schedule.tenants()) {
            SnapshotListing listing = tenant.listing();
            if (listing == null) {
                return;
            }
            LogSurvey.Home home = survey.homeOf(tenant.tenant().id());
            // The archive may have more than a home that has gone back, and then has the only copy.
            Verdict verdict =
                    context.directory().censuses().verdictOn(tenant.tenant().id());
            boolean hasGoneBack = verdict != null && !verdict.isSound();
            long ownFrom = hasGoneBack && listing.saved().isEmpty() ? 0 : windowFrom;
            // One that nothing has followed needs no log, and has no value that has been erased.
            List<SavedSnapshot> followed = listing.saved().stream()
                    .filter(snapshot -> home == null || hasGoneBack || home.position() != snapshot.position())
                    .toList();
            for (SavedSnapshot snapshot : followed) {
                ownFrom = Math.min(ownFrom, snapshot.id().begunMillis());
            }
            if (ownFrom < windowFrom - retention.periodMillis() - retention.marginMillis()) {
                laggards.put(tenant.tenant().lineage().id(), ownFrom);
                needs.ofLaggards().add(followed);
            } else {
                neededFrom = Math.min(neededFrom, ownFrom);
                needs.ofOthers().add(followed);
            }
        }
        int deletions = context.directory().deletions().all().size();
        var news = new PruningNews(context, archive, cluster, PruningNews.awaiting(schedule, survey));
        awaiting = news.tenants();
        // A pass lists every object, so it waits until enough can go, or a purge has waited as long.
        if (neededFrom >= prunedFor + retention.marginMillis() / 2
                || earliest(neededFrom, laggards) >= deletedFor + retention.marginMillis() / 2
                || deletions != deletionsPruned
                || (!news.tenants().isEmpty() && context.loop().millis() >= newsAt + retention.marginMillis() / 2)) {
            prune(neededFrom, laggards, needs, deletions, retention, news);
        }
    }

    private static long earliest(long neededFrom, Map<Long, Long> laggards) {
        return laggards.values().stream().reduce(neededFrom, Math::min);
    }

    List<Problem> problems() {
        BackupSetting setting = context.catalog().setting();
        Stream<Problem> ofFormer = awaiting.stream()
                .flatMap(one -> setting.holdingPurgesOf(one.tenant().lineage()).stream())
                .map(former -> former.sources().isEmpty()
                        ? "the former archive " + former.url() + ". Delete it"
                        : "the archive " + former.url()
                                + ", from which tenants were restored. Delete their backups there")
                .distinct()
                .map(where -> new Problem(
                        "purge_waiting",
                        "erased values may still be in " + where + ", and run: idgraph backup set " + setting.url()
                                + " --abandon"));
        return Stream.concat(ofFormer, awaiting.isEmpty() ? Stream.empty() : uploads.problems())
                .toList();
    }

    /** @param laggards by lineage, from when each needs its own log */
    private void prune(
            long neededFrom,
            Map<Long, Long> laggards,
            Needs needs,
            int deletions,
            Retention retention,
            PruningNews news) {
        newsAt = context.loop().millis();
        nextAt = Long.MAX_VALUE;
        long before = neededFrom - retention.marginMillis();
        long unneededBefore = earliest(neededFrom, laggards) - retention.marginMillis();
        Predicate<LogObjectName> isExpired =
                name -> name.millis() < before && !needs.ofOthers().includes(name);
        Predicate<LogObjectName> isUnneeded = isExpired.and(
                name -> name.millis() < unneededBefore && !needs.ofLaggards().includes(name));
        var thinning = new Thinning(
                archive, laggards.keySet(), Fence.at(context.directory().level(), this::confirmLeadership));
        var datesLeft = new LongSummaryStatistics();
        CompletableFuture<Void> pass = context.requireInForce(cluster, retention)
                .thenCompose(_ -> uploads.abortBefore(before, datesLeft))
                .thenCompose(_ -> pruneGone(retention))
                .thenCompose(_ -> needs.ofLaggards().readManifests())
                .thenCompose(_ -> needs.ofOthers().readManifests())
                .thenCompose(_ -> LogObjectName.shards(archive, cluster))
                .thenCompose(shards -> Sweep.over(
                        shards,
                        SHARDS_AT_ONCE,
                        shard -> laggards.isEmpty()
                                ? pruneLog(shard, isExpired, retention.nowMillis(), datesLeft)
                                : pruneLog(shard, isUnneeded, retention.nowMillis(), _ -> {})
                                        .thenCompose(_ -> thinLog(shard, isExpired, thinning, datesLeft))))
                .thenCompose(_ -> news.send(before, datesLeft, laggards.keySet()));
        Futures.whenDone(pass, (_, failure) -> {
            nextAt = context.loop().millis() + (failure == null ? REST_MILLIS : RETRY_MILLIS);
            if (failure == null) {
                prunedFor = neededFrom;
                deletedFor = earliest(neededFrom, laggards);
                deletionsPruned = deletions;
            }
        });
    }

    /**
     * Strictly from the start, since a hole that an interrupted pass left would pass for damage. So old objects can stay
     * behind one that is dated ahead, and {@code datesLeft} hears of all that stay.
     */
    private CompletableFuture<Void> pruneLog(
            int shard, Predicate<LogObjectName> isExpired, long nowMillis, LongConsumer datesLeft) {
        return LogObjectName.list(archive, cluster, shard).thenCompose(names -> {
            List<LogObjectName> inOrder = inOrder(names);
            List<LogObjectName> old = expiredAmong(inOrder, isExpired, datesLeft);
            return keepLastNumber(inOrder, old.size(), nowMillis)
                    .thenCompose(_ -> Sweep.over(old, 1, name -> archive.delete(name.text())));
        });
    }

    /** One leader's passes follow each other, so only another's could pass an object that this one is writing. */
    private CompletableFuture<Void> confirmLeadership() {
        return context.directory().refresh(context.deadline()).thenRun(() -> {
            if (!context.directory().censuses().isTakenHere()) {
                throw ServiceException.tryOtherNode();
            }
        });
    }

    private CompletableFuture<Void> thinLog(
            int shard, Predicate<LogObjectName> isExpired, Thinning thinning, LongConsumer datesLeft) {
        return LogObjectName.list(archive, cluster, shard)
                .thenCompose(names -> Sweep.over(
                        expiredAmong(inOrder(names), isExpired, datesLeft),
                        1,
                        name -> thinning.apply(name).thenAccept(isThin -> {
                            if (!isThin) {
                                datesLeft.accept(name.millis());
                            }
                        })));
    }

    private static List<LogObjectName> inOrder(List<LogObjectName> names) {
        return names.stream()
                .sorted(Comparator.comparingLong(LogObjectName::sequence))
                .toList();
    }

    private static List<LogObjectName> expiredAmong(
            List<LogObjectName> inOrder, Predicate<LogObjectName> isExpired, LongConsumer datesLeft) {
        // The object that keeps the last pruned number has the date of the next, and stays with it.
        long nextMillis = inOrder.stream()
                .dropWhile(isExpired)
                .mapToLong(LogObjectName::millis)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        List<LogObjectName> expired = inOrder.stream()
                .takeWhile(isExpired.and(name -> name.millis() != nextMillis))
                .toList();
        inOrder.stream().skip(expired.size()).mapToLong(LogObjectName::millis).forEach(datesLeft);
        return expired;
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
