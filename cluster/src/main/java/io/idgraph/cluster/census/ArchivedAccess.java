package io.idgraph.cluster.census;

import io.idgraph.cluster.archive.OwnFolders;
import io.idgraph.cluster.archive.Register;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Gives a cluster that has gone back the keys and quotas which its archive got since. */
record ArchivedAccess(OwnFolders folders, Censuses censuses) {
    CompletableFuture<Void> takeBack(List<TenantEntry> tenants, LongSupplier deadline) {
        return newerFolders().thenCompose(newer -> {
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
                    if (newer.contains(latest.cluster()) && !latest.quota().equals(tenant.quota())) {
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

    /**
     * The folders whose registers are newer than the backup. An older one has no key that the directory has not got or
     * revoked, but its quotas may be outdated. A later folder can be older too, once a census has taken it.
     */
    private CompletableFuture<Set<Long>> newerFolders() {
        long restored = censuses.restoredVersion().orElse(Long.MAX_VALUE);
        Set<Long> newer = new HashSet<>();
        return folders.archive()
                .clusters()
                .thenCompose(all -> Sweep.over(
                        all.stream().filter(cluster -> cluster >= folders.own()).toList(),
                        cluster -> Register.newestVersion(folders.archive(), cluster)
                                .thenAccept(version -> {
                                    if (version > restored || (cluster > folders.own() && !censuses.hasAnyEnded())) {
                                        newer.add(cluster);
                                    }
                                })))
                .thenApply(_ -> newer);
    }
}
