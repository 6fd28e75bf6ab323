package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.purge.PurgeMessages.ArchivePruned;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Tells the homes how far the archive is pruned, from which each works out its {@code archive_purged_to}. */
record PruningNews(BackupContext context, Archive archive, long cluster) {
    /** A shard that does not answer hears after the next pass. */
    CompletableFuture<Void> send(long prunedBeforeMillis) {
        return tenantsInOtherFolders()
                .thenCompose(except -> Futures.allEnded(context.directory().shards().stream()
                        .map(shard -> context.groups()
                                .toLeader(
                                        shard,
                                        Method.ARCHIVE_PRUNED,
                                        new ArchivePruned(shard, prunedBeforeMillis, except).encode(),
                                        context.deadline()))
                        .toList()));
    }

    /** A cluster prunes only its own folder, so these tenants' values stay until an operator deletes the others. */
    private CompletableFuture<List<Integer>> tenantsInOtherFolders() {
        Set<Long> lineages = new HashSet<>();
        return archive.clusters()
                .thenCompose(all -> Sweep.over(
                        all.stream().filter(other -> other != cluster).toList(),
                        other -> archive.list(ArchivePaths.tenants(other))
                                .thenAccept(found -> lineages.addAll(ArchivePaths.numbersAmong(found)))))
                .thenApply(_ -> context.catalog().tenants().stream()
                        .filter(tenant -> lineages.contains(tenant.lineage().id())
                                || tenant.lineage().ancestors().stream().anyMatch(lineages::contains))
                        .map(TenantEntry::id)
                        .toList());
    }
}
