package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.OwnFolders;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.TenantFolder;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.cluster.snapshot.SnapshotSearch;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's archive has of a tenant. Close it after use.
 *
 * @param best from its newest sound snapshot, or null if it has none
 * @param highest the highest position that the archive shows, or 0
 * @param damage that of a newer snapshot, or null
 * @param isLast whether nothing shows that the tenant went on after the folder of the best
 */
record ArchiveFindings(
        @Nullable ArchivedTenant best,
        long highest,
        @Nullable String damage,
        boolean isLast) {
    static final ArchiveFindings NONE = new ArchiveFindings(null, 0, null, false);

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
                .thenCompose(folders -> {
                    List<TenantFolder> histories = folders
                            .sourcesOf(tenant, verdict != null && (verdict.isForked() || verdict.doubt() != null))
                            .stream()
                            .map(Registers.Source::folder)
                            .toList();
                    return SnapshotSearch.among(folders.archive(), patience, histories, Long.MAX_VALUE)
                            .thenCompose(found -> {
                                SnapshotManifest snapshot = found.snapshot();
                                String damage =
                                        found.damage().stream().findFirst().orElse(null);
                                if (snapshot == null) {
                                    return CompletableFuture.completedFuture(
                                            new ArchiveFindings(null, found.furthest(), damage, false));
                                }
                                // A tenant that is set aside gets no snapshot in the folder that is being written.
                                boolean isLast =
                                        folders.doubtAfter(snapshot.id().cluster())
                                                        .isEmpty()
                                                && found.passedOver().stream()
                                                        .allMatch(later -> folders.isWriting()
                                                                && later.cluster() == folders.own());
                                return ArchivedTenant.withLog(context.loop(), scratch, folders.archive(), snapshot)
                                        .thenApply(best -> new ArchiveFindings(
                                                best,
                                                Math.max(
                                                        found.furthest(),
                                                        best.run().highest()),
                                                damage,
                                                isLast));
                            });
                });
    }

    /** The cluster may have been given this archive after its last census. */
    private static CompletableFuture<Void> takeRemovals(LeaderContext context, OwnFolders folders, TenantEntry tenant) {
        if (OwnFolders.hasDeletedAny(folders.registers(), folders.own(), List.of(tenant))) {
            return ServiceException.failed(
                    Failure.CONFLICT,
                    "the archive " + folders.archive().url() + " has the tenant's deletion, so delete it here too");
        }
        return context.directory().backups().revoke(folders.revoked(), context.deadline());
    }

    /** Whether it settles a doubt that the census had, as after a repair or with the right archive. */
    boolean isBeyondDoubt() {
        return best != null && isLast && best.run().flaw() == null;
    }

    void close() {
        Optional.ofNullable(best).ifPresent(ArchivedTenant::close);
    }
}
