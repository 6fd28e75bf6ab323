package io.idgraph.backup.census;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Fork;
import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.census.ReachSearch.Sought;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.restore.OutlivedForks;
import io.idgraph.backup.snapshot.NewEras;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.CensusResult.Finding;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.control.api.Verdict;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Sweep;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a census asks of the cluster's archive, if it has one. The futures fail while that is out of reach. */
final class CensusArchive {
    private static final long COMMIT_MILLIS = 10_000;

    private final Loop loop;
    private final Archives archives;
    private final BackupCatalog backups;
    private final NewEras eras;
    private final Deletions deletions;
    private final Censuses censuses;

    /** By tenant. Closed shards add nothing to the archive, so one reading does for all the rounds of a census. */
    private Map<Integer, Reach> reaches = Map.of();

    private int readFor;
    private BackupSetting readWith = BackupSetting.NONE;

    CensusArchive(LeaderContext context, Archives archives) {
        this.archives = archives;
        loop = context.loop();
        backups = context.directory().backups();
        deletions = context.directory().deletions();
        censuses = context.directory().censuses();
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
                        archive, found.values().stream().map(CounterJump::eraOf).reduce(onRecord, Math::max)))
                .thenCompose(era -> noteForks(archive, era).thenApply(_ -> era));
    }

    /** The cluster whose disks these are may still be running. */
    private CompletableFuture<Void> noteForks(Archive archive, long era) {
        if (backups.setting().writes()) {
            return CompletableFuture.completedFuture(null);
        }
        return archive.clusters()
                .thenCompose(all -> Sweep.over(
                        all,
                        1,
                        cluster -> LogObjectName.count(archive, cluster)
                                .thenCompose(objects -> new Fork(cluster, objects, era).save(archive, List.of()))));
    }

    /**
     * Has the directory take the archive's revocations, keys and quotas. Gives false if it has no archive, or that may lack revocations.
     *
     * @param hasServed whether an earlier census has let keys be used, so that none may come back in doubt
     */
    CompletableFuture<Boolean> restoreAccess(List<Finding> findings, boolean hasServed) {
        if (!backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(false);
        }
        Set<Integer> behind = findings.stream()
                .filter(found ->
                        reaches.getOrDefault(found.tenant(), Reach.NONE).position()
                                > found.verdict().position())
                .map(Finding::tenant)
                .collect(Collectors.toSet());
        LongSupplier deadline = () -> loop.millis() + COMMIT_MILLIS;
        return OwnFolders.read(archives, backups).thenCompose(folders -> {
            if (folders.registers().latestWithKeys().isEmpty() && folders.gone().containsAll(folders.ownClusters())) {
                throw folders.archive().damaged("it has no register of keys");
            }
            boolean isComplete = folders.hasAllRevocations(backups.tenants());
            return backups.revoke(folders.revoked(), deadline.getAsLong())
                    .thenCompose(_ -> hasServed && !isComplete
                            ? CompletableFuture.completedFuture(null)
                            : new ArchivedAccess(folders, censuses)
                                    .takeBack(backups.tenants(), behind::contains, deadline))
                    .thenApply(_ -> isComplete);
        });
    }

    /**
     * Has the directory take the archive's deletions. Any that ends a tenant begins the census again. One that has served
     * since, or that a drill may have deleted, is only set aside.
     */
    CompletableFuture<Void> applyDeletions(OpenCensus census, boolean hasServed) {
        if (!census.coversAll() || !backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(null);
        }
        long own = backups.ownClusters().stream().findFirst().orElse(0L);
        Archive archive = archives.open(backups.setting().url());
        return Registers.read(archive)
                .thenCompose(all -> new OutlivedForks(archive, all).withoutDoubtedDeletions())
                .thenCompose(registers -> {
                    Set<Long> spared = backups.tenants().stream()
                            .filter(tenant -> hasServed
                                    && Objects.requireNonNullElse(censuses.verdictOn(tenant.id()), Verdict.NONE)
                                            .isSound())
                            .map(tenant -> tenant.lineage().id())
                            .collect(Collectors.toSet());
                    List<Deletion> missing = registers.deletionsFor(own, backups.tenants()).stream()
                            .filter(deletion ->
                                    !spared.contains(deletion.lineage().id()))
                            .filter(deletion ->
                                    !deletions.coversLineage(deletion.lineage().id()))
                            .toList();
                    return missing.isEmpty()
                            ? CompletableFuture.completedFuture(null)
                            : deletions
                                    .commit(missing, loop.millis() + COMMIT_MILLIS)
                                    .thenAccept(_ -> {});
                });
    }

    /** By tenant. One that lacks a removal is set aside like any that lacks archived entries, and its recovery applies that. */
    CompletableFuture<Map<Integer, Reach>> reaches(
            OpenCensus census, List<ShardReport> reports, List<TenantAudit> tenants) {
        if (!backups.setting().hasArchive()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        BackupSetting setting = backups.setting();
        if (readFor == census.number() && readWith.equals(setting)) {
            return CompletableFuture.completedFuture(reaches);
        }
        return (census.coversAll() ? inAllFolders(census, reports, tenants) : inOwnFolders(census, reports, tenants))
                .thenApply(found -> {
                    readFor = census.number();
                    readWith = setting;
                    reaches = found;
                    return found;
                });
    }

    /** Only a cluster that has gone back whole can lack what other folders have. */
    private CompletableFuture<Map<Integer, Reach>> inAllFolders(
            OpenCensus census, List<ShardReport> reports, List<TenantAudit> tenants) {
        boolean hasServed = ShardReport.areAllOpen(reports);
        return OwnFolders.read(archives, backups)
                .thenCompose(folders -> new ReachSearch(
                                folders.archive(),
                                census,
                                reports,
                                hasServed ? _ -> doubtOnceServed(folders) : folders::doubtAfterBackup)
                        .find(tenants.stream()
                                .map(tenant -> soughtIn(folders, tenant, hasServed))
                                .toList())
                        .thenApply(found -> {
                            backups.tenants().stream()
                                    .filter(tenant ->
                                            !hasServed && folders.registers().isDeletionDisputed(tenant.lineage()))
                                    .forEach(tenant -> found.put(
                                            tenant.id(),
                                            new Reach(
                                                    found.getOrDefault(tenant.id(), Reach.NONE)
                                                            .position(),
                                                    "one of two histories in the archive has deleted it")));
                            OwnFolders.deletedAmong(folders.registers(), folders.own(), backups.tenants())
                                    .forEach(tenant ->
                                            found.put(tenant.id(), new Reach(0, "the archive has its deletion")));
                            return found;
                        }));
    }

    /** A cluster that has served and only reads its archive is on unmarked snapshots. */
    private static Optional<String> doubtOnceServed(OwnFolders folders) {
        return folders.isWriting() ? Optional.empty() : folders.doubtAfter(folders.own());
    }

    private Sought soughtIn(OwnFolders folders, TenantAudit tenant, boolean hasServed) {
        TenantEntry listed = tenant.listed();
        if (listed == null || listed.isStandIn()) {
            TenantLineage lineage =
                    listed == null ? TenantLineage.ofSeed(tenant.tenant().seed()) : listed.lineage();
            return new Sought(tenant.tenant().id(), List.of(), folders.removalsOfLost(lineage));
        }
        List<Registers.Source> sources = folders.sourcesOf(listed, true);
        // A cluster that has served may have taken these itself.
        Set<Long> lone = sources.stream()
                .filter(source -> hasServed && source.isLone())
                .map(Registers.Source::cluster)
                .collect(Collectors.toSet());
        Stream<TenantFolder> later = sources.stream()
                .filter(source -> !lone.contains(source.cluster()))
                .map(Registers.Source::folder)
                .filter(folder -> folders.mayFollowBackup(folder.cluster()));
        return new Sought(
                listed.id(),
                Stream.concat(later, ownFoldersOf(listed, folders.gone()))
                        .distinct()
                        .sorted(Comparator.comparingLong(TenantFolder::cluster).reversed())
                        .toList(),
                folders.removalsOf(listed).stream()
                        .filter(bars -> !lone.contains(bars.cluster()))
                        .toList());
    }

    /** A shard that was stalled when the cluster began its present folder has archived only to an earlier one. */
    private CompletableFuture<Map<Integer, Reach>> inOwnFolders(
            OpenCensus census, List<ShardReport> reports, List<TenantAudit> tenants) {
        Archive archive = archives.open(backups.setting().url());
        List<Long> own = backups.ownClusters();
        List<Long> earlier = reports.stream()
                .filter(report -> census.covers(report.shard()))
                .map(ShardReport::archivedUnder)
                .filter(cluster -> cluster != ArchiveMarks.NO_ARCHIVE && !own.contains(cluster))
                .distinct()
                .toList();
        List<Long> all = Stream.concat(own.stream(), earlier.stream()).toList();
        return OwnFolders.goneAmong(all, archive, backups).thenCompose(gone -> {
            Optional<String> doubt = earlier.stream()
                    .filter(gone::contains)
                    .findFirst()
                    .map(cluster -> "the archive " + archive.url() + " lacks the folder " + ArchivePaths.number(cluster)
                            + ", to which its shard last wrote (run idgraph backup set with the former URL first)");
            List<Long> left =
                    all.stream().filter(cluster -> !gone.contains(cluster)).toList();
            return new ReachSearch(archive, census, reports, latest -> doubt.filter(_ -> latest == 0))
                    .find(tenants.stream()
                            .flatMap(tenant -> Stream.ofNullable(tenant.listed()))
                            .filter(listed -> !listed.isStandIn())
                            .map(listed -> soughtUnder(left, archive, listed))
                            .toList());
        });
    }

    private static Sought soughtUnder(List<Long> clusters, Archive archive, TenantEntry tenant) {
        long lineage = tenant.lineage().id();
        return new Sought(
                tenant.id(),
                clusters.stream()
                        .map(cluster -> new TenantFolder(cluster, lineage))
                        .toList(),
                clusters.stream()
                        .map(cluster -> new ArchivedBars(archive, cluster, lineage))
                        .toList());
    }

    private Stream<TenantFolder> ownFoldersOf(TenantEntry tenant, List<Long> gone) {
        return backups.ownClusters().stream()
                .filter(cluster -> !gone.contains(cluster))
                .map(cluster -> new TenantFolder(cluster, tenant.lineage().id()));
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
}
