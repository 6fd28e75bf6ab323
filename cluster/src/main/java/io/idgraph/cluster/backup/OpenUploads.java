package io.idgraph.cluster.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Fence;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.rpc.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** The pruner's side of a {@link Fence}. */
record OpenUploads(Archive archive, long cluster, SnapshotSchedule schedule) {
    /**
     * Aborts the drafts of expired log objects, and of snapshots that nobody is taking. It must come before the listings,
     * which then show whatever has been published instead.
     *
     * @param datesLeft hears of the log's drafts that stay, and of any that could not be aborted
     */
    CompletableFuture<Void> abortBefore(long millis, LongConsumer datesLeft) {
        return archive.drafts(cluster)
                .thenCompose(drafts -> Sweep.over(drafts, draft -> judge(draft, millis, datesLeft)));
    }

    private CompletableFuture<Void> judge(Draft draft, long before, LongConsumer datesLeft) {
        Optional<LogObjectName> ofLog = LogObjectName.parse(cluster, draft.name());
        if (ofLog.isPresent() && ofLog.get().millis() >= before) {
            datesLeft.accept(ofLog.get().millis());
            return completedFuture(null);
        }
        if (ArchivePaths.snapshotOfPart(draft.name())
                .filter(schedule::isUnsettled)
                .isPresent()) {
            return completedFuture(null); // It holds back its own tenant's purges.
        }
        return archive.abort(draft).exceptionally(Futures.fallingBackTo(() -> {
            datesLeft.accept(0);
            return null;
        }));
    }
}
