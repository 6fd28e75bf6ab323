package io.idgraph.cluster.archive;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Which folders of its archive count for a cluster's own tenants, in a census and in a recovery alike.
 *
 * @param ownClusters see {@link BackupCatalog#ownClusters}
 */
public record OwnFolders(Archive archive, Registers registers, List<Long> ownClusters, boolean isWriting) {
    public static CompletableFuture<OwnFolders> read(Archives archives, BackupCatalog catalog) {
        BackupSetting setting = catalog.setting();
        List<Long> own = catalog.ownClusters();
        Archive archive = archives.open(setting.url());
        return Registers.read(archive)
                .thenApply(registers -> new OwnFolders(archive, registers, own, setting.writes()));
    }

    /** The last that the cluster has written to, or 0. */
    public long own() {
        return ownClusters.stream().findFirst().orElse(0L);
    }

    /**
     * Those in which the tenant may have gone on, latest first. A forebear's entries after the fork are not its own, and nor
     * are those of a cluster that began while this one was writing.
     */
    public List<Registers.Source> sourcesOf(TenantEntry tenant) {
        TenantLineage lineage = tenant.lineage();
        long first = ownClusters.isEmpty() ? Long.MAX_VALUE : ownClusters.getLast();
        return registers.foldersFor(own(), tenant.name(), lineage).stream()
                .filter(folder -> !isWriting || folder.cluster() <= own())
                .flatMap(folder -> registers.find(tenant.name(), folder.cluster()).stream()
                        .filter(source -> source.folder().equals(folder)))
                .filter(source -> source.lineage().descendsFrom(lineage.id())
                        || (source.cluster() > first
                                && !lineage.descendsFrom(source.lineage().id())))
                .toList();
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
        if (registers.isClosed(cluster)) {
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
