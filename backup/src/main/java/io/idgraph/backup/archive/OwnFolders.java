package io.idgraph.backup.archive;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which folders of its archive count for a cluster's own tenants, in a census and in a recovery alike.
 *
 * @param ownClusters see {@link BackupCatalog#ownClusters}
 * @param gone see {@link #goneFrom}
 */
public record OwnFolders(
        Archive archive, Registers registers, List<Long> ownClusters, List<Long> gone, boolean isWriting) {
    public static CompletableFuture<OwnFolders> read(Archives archives, BackupCatalog catalog) {
        BackupSetting setting = catalog.setting();
        List<Long> own = catalog.ownClusters();
        Archive archive = archives.open(setting.url());
        return Registers.read(archive)
                .thenCompose(registers -> goneFrom(archive, catalog)
                        .thenApply(gone -> new OwnFolders(archive, registers, own, gone, setting.writes())));
    }

    /** For an archive that the cluster has left. */
    public static CompletableFuture<OwnFolders> readFormer(Archive archive, BackupSetting.Former former) {
        return archive.isBare()
                .thenCompose(isBare -> isBare
                        ? ServiceException.failed(
                                Failure.UNAVAILABLE,
                                "the archive " + archive.url() + " is empty, as when its directory is not mounted")
                        : Registers.read(archive))
                .thenApply(
                        registers -> new OwnFolders(archive, registers, List.of(former.cluster()), List.of(), false));
    }

    /**
     * The cluster's earlier folders that were deleted, or lie at another URL. Only other folders show that, since without
     * any the archive may not be mounted.
     */
    private static CompletableFuture<List<Long>> goneFrom(Archive archive, BackupCatalog catalog) {
        return goneAmong(catalog.ownClusters(), archive, catalog);
    }

    public static CompletableFuture<List<Long>> goneAmong(List<Long> own, Archive archive, BackupCatalog catalog) {
        long written = catalog.setting().cluster();
        return archive.clusters()
                .thenApply(present -> own.stream()
                        .filter(cluster -> cluster != written && !present.isEmpty() && !present.contains(cluster))
                        .toList());
    }

    /** Whether it is the folder that a cold backup names, or may have begun later. Those of two URLs have no order. */
    public boolean mayFollowBackup(long cluster) {
        return cluster >= ofBackup() || (isWriting && !gone.isEmpty());
    }

    /** The one that the cluster wrote to until its disks went back, or 0. */
    private long ofBackup() {
        return ownClusters.size() > (isWriting ? 1 : 0) ? ownClusters.getLast() : 0;
    }

    /** As {@link #doubtAfter}, for a tenant of a cold backup. It takes 0 if no snapshot was found. */
    public Optional<String> doubtAfterBackup(long cluster) {
        if (gone.isEmpty()) {
            return doubtAfter(Math.max(cluster, own()));
        }
        return cluster != 0
                ? doubtAfter(cluster)
                : Optional.of("the archive " + archive.url() + " lacks the folder "
                        + ArchivePaths.number(gone.getFirst()) + ", and no later one has a snapshot of it");
    }

    /** The last that the cluster has written to, or 0. */
    public long own() {
        return ownClusters.stream().findFirst().orElse(0L);
    }

    /**
     * Those in which the tenant may have gone on, latest first. A forebear's entries after the fork are not its own, and nor
     * are those of a cluster that began while this one was writing.
     *
     * @param hasGoneBack whether the tenant is from a cold backup, and so may be older than folders that precede the present one
     */
    public List<Registers.Source> sourcesOf(TenantEntry tenant, boolean hasGoneBack) {
        TenantLineage lineage = tenant.lineage();
        long first = ownClusters.isEmpty() ? Long.MAX_VALUE : ownClusters.getLast();
        return namesakesOf(tenant)
                .filter(source -> source.lineage().descendsFrom(lineage.id())
                        || (((hasGoneBack && isWriting) ? mayFollowBackup(source.cluster()) : source.cluster() > first)
                                && !lineage.descendsFrom(source.lineage().id())))
                .toList();
    }

    /** Those that it was restored from under its name, latest first. */
    public List<Registers.Source> forebearsOf(TenantEntry tenant) {
        return namesakesOf(tenant)
                .filter(source ->
                        tenant.lineage().ancestors().contains(source.lineage().id()))
                .toList();
    }

    private Stream<Registers.Source> namesakesOf(TenantEntry tenant) {
        return registers.foldersFor(own(), tenant.name(), tenant.lineage()).stream()
                .filter(folder -> !isWriting || folder.cluster() <= own())
                .flatMap(folder -> registers.find(tenant.name(), folder.cluster()).stream()
                        .filter(source -> source.folder().equals(folder)));
    }

    public static List<TenantEntry> deletedAmong(Registers registers, long own, List<TenantEntry> tenants) {
        Set<Long> lineages = registers.deletionsFor(own, tenants).stream()
                .map(deletion -> deletion.lineage().id())
                .collect(Collectors.toSet());
        return tenants.stream()
                .filter(tenant -> lineages.contains(tenant.lineage().id()))
                .toList();
    }

    /** Those of a drill do not count. */
    public Set<KeyHash> revoked() {
        return registers.revokedFor(own());
    }

    /** False if the cluster stopped before its first register was saved, or later went on without this archive. */
    public boolean hasAllRevocations(List<TenantEntry> tenants) {
        return registers.latestWithKeys().stream()
                .anyMatch(latest -> !registers.mayLackRevocations(tenants.stream()
                        .flatMap(tenant -> sourcesOf(tenant, true).stream())
                        .filter(source -> !source.isLone())
                        .mapToLong(Registers.Source::cluster)
                        .max()
                        .orElse(latest)));
    }

    /** Oldest first. One that is listed as lost was no copy until then, so all that its forebears removed counts for it. */
    public List<ArchivedBars> removalsOf(TenantEntry tenant) {
        return tenant.isListedAsLost()
                ? removalsOfLost(tenant.lineage())
                : registers.barsFor(archive, own(), tenant.name(), tenant.lineage());
    }

    /** For records whose name the directory no longer knows. */
    public List<ArchivedBars> removalsOfLost(TenantLineage lineage) {
        return registers.lineOf(lineage).stream()
                .flatMap(named -> registers.barsFor(archive, own(), named.name(), named.lineage()).stream())
                .distinct()
                .sorted(Comparator.comparingLong(ArchivedBars::cluster))
                .toList();
    }

    /** Why a tenant whose last snapshot is in this cluster's folder may have gone on where no folder shows it. */
    public Optional<String> doubtAfter(long cluster) {
        if (registers.wasLeft(cluster)) {
            return Optional.of(
                    "the cluster went on without the archive " + archive.url()
                            + ", which lacks its later events and erasures (if it got another, run idgraph backup set with that first)");
        }
        return registers
                .unregisteredAfter(cluster)
                .filter(later -> !ownClusters.contains(later))
                .map(later -> "the folder " + ArchivePaths.number(later) + " of the archive " + archive.url()
                        + " has a log, but no register to say whose");
    }
}
