package io.idgraph.backup.restore;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists a restore's archive among the cluster's former ones, since it keeps whatever its tenants erase from now on. */
final class SourceArchives {
    private SourceArchives() {}

    static CompletableFuture<Void> remember(LeaderContext context, String url, List<Origin> origins) {
        if (origins.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        long lastFolder =
                origins.stream().mapToLong(origin -> origin.latest().cluster()).reduce(0, Math::max);
        Set<Long> sources =
                origins.stream().map(origin -> origin.base().lineage().id()).collect(Collectors.toUnmodifiableSet());
        var added = new BackupSetting.Former(url, lastFolder, false, true, sources);
        BackupCatalog catalog = context.directory().backups();
        BackupSetting before = catalog.setting();
        BackupSetting after = before.withFormer(
                Stream.concat(before.former().stream(), Stream.of(added)).toList());
        return catalog.replace(before, after, TimeLimit.NONE, context.deadline())
                .thenCompose(isMade -> isMade
                        ? CompletableFuture.completedFuture(null)
                        : context.directory()
                                .refresh(context.deadline())
                                .thenCompose(_ -> remember(context, url, origins)));
    }
}
