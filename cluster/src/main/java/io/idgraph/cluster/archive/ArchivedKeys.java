package io.idgraph.cluster.archive;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps revoked keys revoked when a cluster or a tenant goes back. */
public record ArchivedKeys(Loop loop, Archives archives, BackupCatalog catalog) {
    private static final long COMMIT_MILLIS = 10_000;

    /** They are not complete if the cluster later turned its backups off, or moved them elsewhere. */
    public record Revocations(Collection<KeyHash> hashes, boolean areComplete) {}

    /**
     * For a cluster that has gone back: all that its archive knows of. It fails while the archive is out of reach, or has
     * neither a register nor this cluster's folder, as when a directory is not mounted.
     */
    public CompletableFuture<Revocations> revocations() {
        return Futures.attempt(() -> {
            Archive archive = archives.open(catalog.setting().url());
            return Registers.read(archive).thenCompose(registers -> {
                if (registers.latestWithKeys().isEmpty()) {
                    return noneYet(archive);
                }
                long latest = registers.latestWithKeys().getAsLong();
                return CompletableFuture.completedFuture(
                        new Revocations(registers.revoked(), !registers.mayLackRevocations(latest)));
            });
        });
    }

    /** The cluster stopped before its first register was saved, so no revocation was ever confirmed as archived. */
    private CompletableFuture<Revocations> noneYet(Archive archive) {
        return archive.clusters().thenApply(folders -> {
            if (Collections.disjoint(folders, catalog.ownClusters())) {
                throw archive.damaged("it has no register of keys");
            }
            return new Revocations(List.of(), false);
        });
    }

    /** For a restore, before any tenant opens. A cluster without an archive then has this one, to read. */
    public CompletableFuture<Void> apply(String url, Collection<KeyHash> revoked) {
        return catalog.revoke(revoked, loop.millis() + COMMIT_MILLIS)
                .thenCompose(_ -> catalog.setting().hasArchive()
                        ? CompletableFuture.completedFuture(null)
                        : catalog.replace(
                                        catalog.setting(), new BackupSetting(url, 0, 0), loop.millis() + COMMIT_MILLIS)
                                .thenAccept(_ -> {}));
    }
}
