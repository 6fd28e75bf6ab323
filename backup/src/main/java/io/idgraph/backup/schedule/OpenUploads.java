package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Fence;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pruner's side of a {@link Fence}. */
final class OpenUploads {
    private final Archive archive;
    private final long cluster;
    private final SnapshotSchedule schedule;

    /** Why an abort of the last pass failed. */
    private @Nullable String refusal;

    OpenUploads(Archive archive, long cluster, SnapshotSchedule schedule) {
        this.archive = archive;
        this.cluster = cluster;
        this.schedule = schedule;
    }

    Stream<Problem> problems() {
        return Stream.ofNullable(refusal)
                .map(why -> new Problem(
                        "purge_waiting",
                        "an upload with erased values may still arrive, since it could not be aborted: " + why
                                + ". Let the nodes delete, and abort multipart uploads"));
    }

    /**
     * Aborts the drafts of expired log objects, and of snapshots that nobody is taking. It must come before the listings,
     * which then show whatever has been published instead.
     *
     * @param datesLeft hears of the log's drafts that stay, and of any that could not be aborted
     */
    CompletableFuture<Void> abortBefore(long millis, LongConsumer datesLeft) {
        return archive.drafts(cluster).thenCompose(drafts -> {
            refusal = null;
            return Sweep.over(drafts, draft -> judge(draft, millis, datesLeft));
        });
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
        return archive.abort(draft).exceptionally(thrown -> {
            refusal = ServiceException.of(thrown).getMessage();
            datesLeft.accept(0);
            return null;
        });
    }
}
