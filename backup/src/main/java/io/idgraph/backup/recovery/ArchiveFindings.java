package io.idgraph.backup.recovery;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.restore.Base;
import io.idgraph.backup.restore.OutlivedForks;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.backup.snapshot.SnapshotSearch;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's archive has of a tenant. Close it after use.
 *
 * @param best from its newest sound snapshot or its birth, or null
 * @param highest the highest position that the archive shows, or 0
 * @param damage that of a newer snapshot, or null
 * @param isLast whether nothing shows that the tenant went on after the folder of the best
 * @param source the tenant that it was restored from, if it has no snapshot of its own. Nothing says where they parted
 */
record ArchiveFindings(
        @Nullable ArchivedTenant best,
        long highest,
        @Nullable String damage,
        boolean isLast,
        @Nullable ArchivedTenant source) {
    static final ArchiveFindings NONE = new ArchiveFindings(null, 0, null, false, null);

    static CompletableFuture<ArchiveFindings> gather(
            LeaderContext context, Patience patience, Archives archives, ScratchFile scratch, TenantEntry tenant) {
        if (!archives.setting().hasArchive()) {
            return CompletableFuture.completedFuture(NONE);
        }
        Verdict verdict = context.directory().censuses().verdictOn(tenant.id());
        return patience.with(() -> OwnFolders.read(archives, context.directory().backups())
                        .thenCompose(folders -> verdict == null || verdict.doubt() == null
                                ? CompletableFuture.completedFuture(folders)
                                : takeRemovals(context, folders, tenant).thenApply(_ -> folders)))
                .thenCompose(folders -> new Search(
                                context.loop(),
                                patience,
                                scratch,
                                folders,
                                tenant,
                                cluster -> historiesOf(
                                        cluster, folders, context.directory().backups()),
                                context.directory().level())
                        .run(verdict != null && (verdict.isForked() || verdict.doubt() != null)));
    }

    /** Only in the folder that it writes is the cluster itself one of the histories. */
    private static FolderHistories historiesOf(long cluster, OwnFolders folders, BackupCatalog catalog) {
        FolderHistories histories = folders.registers().historiesOf(cluster);
        return folders.isWriting() && cluster == folders.own() ? histories.choosing(catalog::hasHad) : histories;
    }

    /** The cluster may have been given this archive after its last census. */
    private static CompletableFuture<Void> takeRemovals(LeaderContext context, OwnFolders folders, TenantEntry tenant) {
        if (!OwnFolders.deletedAmong(folders.registers(), folders.own(), List.of(tenant))
                .isEmpty()) {
            return new OutlivedForks(folders.archive(), folders.registers())
                    .find(tenant.name()::equals)
                    .thenAccept(heirs -> {
                        String ifDrill = heirs.stream()
                                .findFirst()
                                .map(heir -> ". If " + ArchivePaths.number(heir.cluster())
                                        + " was a drill, delete its folder there instead, and try again")
                                .orElse("");
                        throw new ServiceException(
                                Failure.CONFLICT,
                                "the archive " + folders.archive().url()
                                        + " has the tenant's deletion. Save what it got since with log, and delete it here too"
                                        + ifDrill);
                    });
        }
        return context.directory().backups().revoke(folders.revoked(), context.deadline());
    }

    /** Whether it settles a doubt that the census had, as after a repair or with the right archive. */
    boolean isBeyondDoubt() {
        return best != null && isLast && best.run().flaw() == null;
    }

    /** The last position that may be an erasure under rules which the cluster's level lacks, or 0. */
    long lastErasureOfLaterLevel() {
        ArchivedTenant.LaterLevel later = best == null ? null : best.later();
        if (later != null) {
            return later.end() < highest ? highest : later.lastErasure();
        }
        return Editions.REST_IS_LATER.equals(damage) ? highest : 0;
    }

    void close() {
        Stream.of(best, source).filter(Objects::nonNull).forEach(ArchivedTenant::close);
    }

    private record Search(
            Loop loop,
            Patience patience,
            ScratchFile scratch,
            OwnFolders folders,
            TenantEntry tenant,
            LongFunction<FolderHistories> histories,
            int level) {
        CompletableFuture<ArchiveFindings> run(boolean hasGoneBack) {
            List<Registers.Source> sources = folders.sourcesOf(tenant, hasGoneBack);
            return among(sources).thenCompose(found -> {
                String damage = found.damage().stream().findFirst().orElse(null);
                Base base = found.snapshot() != null ? Base.of(found.snapshot()) : birthAmong(found);
                if (base == null) {
                    return source().thenApply(source ->
                            new ArchiveFindings(null, found.furthest(), damage, false, source.orElse(null)));
                }
                // A tenant that is set aside gets no snapshot in the folder that is being written.
                boolean isLast = folders.doubtAfter(base.cluster()).isEmpty()
                        && found.passedOver().stream()
                                .allMatch(later -> later.equals(base.folder())
                                        || (folders.isWriting() && later.cluster() == folders.own()));
                return forkBefore(base)
                        .thenCompose(doubt -> withLog(base)
                                .thenApply(
                                        loaded -> doubt.map(loaded::doubtedFor).orElse(loaded)))
                        .thenApply(best -> {
                            boolean isEmpty = best.run().end() == 0;
                            if (isEmpty) {
                                best.close();
                            }
                            return new ArchiveFindings(
                                    isEmpty ? null : best,
                                    Math.max(found.furthest(), best.run().highest()),
                                    damage,
                                    isLast,
                                    null);
                        });
            });
        }

        /** Another cluster's folder may be a drill's. */
        private CompletableFuture<Optional<String>> forkBefore(Base base) {
            return folders.ownClusters().contains(base.cluster())
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : patience.with(() -> new OutlivedForks(folders.archive(), folders.registers())
                                    .find(tenant.name()::equals))
                            .thenApply(heirs -> heirs.stream()
                                    .filter(heir -> heir.cluster() == base.cluster()
                                            && (folders.ownClusters().contains(heir.source())
                                                    || folders.mayFollowBackup(heir.source())))
                                    .findFirst()
                                    .map(OutlivedForks.Heir::doubt));
        }

        /** Only the first folder to list it can have that. A restored tenant was not born empty. */
        private @Nullable Base birthAmong(SnapshotSearch.Found found) {
            return found.passedOver().isEmpty() || !tenant.lineage().ancestors().isEmpty()
                    ? null
                    : new Base(found.passedOver().getLast().cluster(), tenant.lineage(), tenant.seed(), null);
        }

        private CompletableFuture<Optional<ArchivedTenant>> source() {
            return among(folders.forebearsOf(tenant))
                    .thenCompose(found -> found.snapshot() == null
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : withLog(Base.of(found.snapshot())).thenApply(Optional::of));
        }

        private CompletableFuture<ArchivedTenant> withLog(Base base) {
            return ArchivedTenant.withLog(
                    loop, scratch, folders.archive(), base, histories.apply(base.cluster()), level);
        }

        private CompletableFuture<SnapshotSearch.Found> among(List<Registers.Source> sources) {
            return SnapshotSearch.loadableAmong(
                    folders.archive(),
                    patience,
                    histories,
                    sources.stream().map(Registers.Source::folder).toList(),
                    Long.MAX_VALUE,
                    Editions.at(level));
        }
    }
}
