package io.idgraph.backup.archive;

import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.TimeLimit;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Keeps revoked keys revoked when a cluster or a tenant goes back. */
public record ArchivedKeys(Loop loop, Archives archives, BackupCatalog catalog) {
    private static final long COMMIT_MILLIS = 10_000;

    /** For a restore, before any tenant opens. A cluster without an archive then has this one, to read. */
    public CompletableFuture<Void> apply(String url, Collection<KeyHash> revoked) {
        return catalog.revoke(revoked, loop.millis() + COMMIT_MILLIS)
                .thenCompose(_ -> catalog.setting().hasArchive()
                        ? CompletableFuture.completedFuture(null)
                        : catalog.replace(
                                        catalog.setting(),
                                        new BackupSetting(url, 0, 0)
                                                .withFormer(catalog.setting().former()),
                                        TimeLimit.NONE,
                                        loop.millis() + COMMIT_MILLIS)
                                .thenAccept(_ -> {}));
    }
}
