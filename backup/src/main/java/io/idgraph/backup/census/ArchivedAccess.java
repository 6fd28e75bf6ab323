package io.idgraph.backup.census;

import io.idgraph.backup.archive.OwnFolders;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.archive.Registers;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** Gives a cluster that has gone back the keys and quotas which its archive got since. */
record ArchivedAccess(OwnFolders folders, Censuses censuses) {
    /** @param isBehind takes a tenant. If the backup was itself restored, only that shows a later folder to be news */
    CompletableFuture<Void> takeBack(List<TenantEntry> tenants, IntPredicate isBehind, LongSupplier deadline) {
        return isOwnFolderNewer().thenCompose(isOwnNewer -> {
            List<KeyEntry> keys = new ArrayList<>();
            SortedMap<Integer, Quota> quotas = new TreeMap<>();
            // Only this cluster keeps its tenants' lineages. Another's keys for every tenant must open nothing here.
            long latestSelf = folders.isWriting() ? 0 : folders.own();
            for (TenantEntry tenant : tenants) {
                List<Registers.Source> sources = folders.sourcesOf(tenant, true).stream()
                        .filter(source -> !source.isLone() && folders.mayFollowBackup(source.cluster()))
                        .toList();
                if (!sources.isEmpty()) {
                    Registers.Source latest = sources.getFirst();
                    keys.addAll(latest.keys());
                    boolean isNewer = latest.cluster() == folders.own()
                            ? isOwnNewer
                            : latest.cluster() > folders.own()
                                    && (censuses.restoredVersion().isPresent() || isBehind.test(tenant.id()));
                    if (isNewer && !latest.quota().equals(tenant.quota())) {
                        quotas.put(tenant.id(), latest.quota());
                    }
                }
                latestSelf = sources.stream()
                        .filter(source ->
                                source.lineage().id() == tenant.lineage().id())
                        .map(Registers.Source::cluster)
                        .reduce(latestSelf, Math::max);
            }
            keys.addAll(folders.registers().clusterKeys(latestSelf));
            return censuses.takeBack(keys, quotas, deadline.getAsLong());
        });
    }

    /** Versions leap at random, so only those of one history can be compared. */
    private CompletableFuture<Boolean> isOwnFolderNewer() {
        OptionalLong restored = censuses.restoredVersion();
        return restored.isEmpty() || folders.gone().contains(folders.own())
                ? CompletableFuture.completedFuture(false)
                : Register.newestVersion(folders.archive(), folders.own())
                        .thenApply(version -> version > restored.getAsLong());
    }
}
