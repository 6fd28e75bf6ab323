package io.idgraph.backup.recovery;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A tenant's removals in the archives that its cluster has left.
 *
 * @param folders oldest first
 */
record FormerRemovals(List<ArchivedBars> folders) {
    /**
     * Fails while one that was not abandoned is out of reach, since consent to a loss is none to a failure that may pass.
     *
     * @param furthest the highest position that the tenant's census saw
     */
    static CompletableFuture<FormerRemovals> find(Archives archives, TenantEntry tenant, long furthest) {
        var found = new FormerRemovals(new ArrayList<>());
        List<BackupSetting.Former> left = archives.setting().former().stream()
                .filter(former -> former.sources().isEmpty() && former.holdsPurges())
                .toList();
        return Sweep.over(
                        left,
                        1,
                        former -> Archive.flawIn(found.add(archives.open(former.url()), former, tenant, furthest)))
                .handle((_, thrown) -> {
                    if (thrown != null) {
                        ServiceException cause = ServiceException.of(thrown);
                        throw new ServiceException(
                                cause.failure(),
                                cause.getMessage()
                                        + ". That former archive may have erasures of the tenant. Repair it, or"
                                        + " repeat the last idgraph backup command with --abandon if it is lost");
                    }
                    return found;
                });
    }

    private CompletableFuture<Void> add(
            Archive archive, BackupSetting.Former former, TenantEntry tenant, long furthest) {
        return OwnFolders.readFormer(archive, former)
                .thenCompose(own -> Sweep.over(
                        own.removalsOf(tenant),
                        1,
                        folder -> folder.list().thenAccept(names -> {
                            // Nobody notes a drill in an archive that was left, so what began there since does not
                            // count.
                            if (!names.isEmpty()
                                    && (folder.cluster() <= former.cluster()
                                            || names.getFirst().position() <= furthest)) {
                                folders.add(folder);
                            }
                        })));
    }
}
