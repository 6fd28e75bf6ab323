package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.SnapshotListing;
import io.idgraph.backup.purge.PurgeMessages.ArchivePruned;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.state.Purges;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells the homes the dates of what a pass has left in the archive, from which each works out its {@code archive_purged_to}.
 *
 * @param tenants as they were before the pass listed anything
 */
record PruningNews(BackupContext context, Archive archive, long cluster, List<Awaiting> tenants) {
    record Awaiting(TenantEntry tenant, LogSurvey.Home home, List<SnapshotId> unsettled) {
        ArchivePruned.Tenant news(long beforeMillis, LongSummaryStatistics logDates, SnapshotListing snapshots) {
            // One that nothing has followed has no value that has been erased.
            List<SnapshotId> followed = snapshots.saved().stream()
                    .filter(snapshot -> snapshot.position() != home.position())
                    .map(SavedSnapshot::id)
                    .toList();
            LongSummaryStatistics dates = Stream.of(followed, snapshots.unfinished(), unsettled)
                    .flatMap(List::stream)
                    .mapToLong(SnapshotId::begunMillis)
                    .summaryStatistics();
            dates.combine(logDates);
            return new ArchivePruned.Tenant(
                    tenant.id(),
                    new Purges.Listing(
                            home.purgeAwaited(), Math.min(beforeMillis, dates.getMin()), Math.max(0, dates.getMax())));
        }
    }

    static List<Awaiting> awaiting(SnapshotSchedule schedule, LogSurvey survey) {
        List<Awaiting> found = new ArrayList<>();
        for (TenantBackup backup : schedule.tenants()) {
            LogSurvey.Home home = survey.homeOf(backup.tenant().id());
            if (home != null && home.purgeAwaited() > 0) {
                found.add(new Awaiting(backup.tenant(), home, backup.unsettled()));
            }
        }
        return found;
    }

    /** @param laggards the lineages whose older records have stayed */
    CompletableFuture<Void> send(long beforeMillis, LongSummaryStatistics logDates, Set<Long> laggards) {
        BackupSetting setting = context.catalog().setting();
        List<ArchivePruned.Tenant> news = new ArrayList<>();
        return tenantsInOtherFolders()
                .thenCompose(except -> Sweep.over(
                        tenants.stream()
                                .filter(one -> !except.contains(one.tenant().id())
                                        && setting.holdingPurgesOf(one.tenant().lineage())
                                                .isEmpty()
                                        && !laggards.contains(
                                                one.tenant().lineage().id()))
                                .toList(),
                        one -> archive.snapshots(cluster, one.tenant().lineage().id())
                                .thenAccept(snapshots -> news.add(one.news(beforeMillis, logDates, snapshots)))))
                .thenCompose(_ -> tellShards(news));
    }

    /** A shard that does not answer hears after the next pass. */
    private CompletableFuture<Void> tellShards(List<ArchivePruned.Tenant> news) {
        return Futures.allEnded(context.directory().shards().stream()
                .map(shard -> context.groups()
                        .toLeader(
                                shard,
                                Method.ARCHIVE_PRUNED,
                                new ArchivePruned(shard, cluster, news).encode(),
                                context.deadline()))
                .toList());
    }

    /** A cluster prunes only its own folder, so these tenants' values stay until an operator deletes the others. */
    private CompletableFuture<List<Integer>> tenantsInOtherFolders() {
        return archive.lineagesIn(other -> other != cluster)
                .thenApply(lineages -> context.catalog().tenants().stream()
                        .filter(tenant -> lineages.contains(tenant.lineage().id())
                                || tenant.lineage().ancestors().stream().anyMatch(lineages::contains))
                        .map(TenantEntry::id)
                        .toList());
    }
}
