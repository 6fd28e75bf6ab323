package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes back the marks which say that a folder has been left, while its cluster still writes there. */
final class StrayMarks {

    private static final long RETRY_MILLIS = 5_000;

    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    private boolean wasClosed;

    StrayMarks(BackupContext context, Archive archive, long cluster) {
        this.context = context;
        this.archive = archive;
        this.cluster = cluster;
    }

    /** Its calls must be further apart than a change of the setting takes. Never fails. */
    CompletableFuture<Void> clear() {
        String folder = ArchivePaths.number(cluster) + "/";
        return archive.list(folder)
                .thenApply(children -> children.stream().map(folder::concat).toList())
                .thenCompose(names ->
                        denySuccession(names).thenCompose(_ -> reopen(names.contains(ArchivePaths.closed(cluster)))))
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    /** Whoever took itself for this running cluster's heir was a drill. */
    private CompletableFuture<Void> denySuccession(List<String> names) {
        List<String> marks = names.stream()
                .filter(name ->
                        name.startsWith(ArchivePaths.succeeded(cluster)) || name.equals(ArchivePaths.next(cluster)))
                .toList();
        return Sweep.over(
                marks,
                mark -> context.isInUse(cluster)
                        .thenCompose(isInUse -> isInUse ? archive.delete(mark) : completedFuture(null)));
    }

    /** {@link Leaving} marks before it changes the setting, so only a mark that is seen twice is of a command that failed. */
    private CompletableFuture<Void> reopen(boolean isClosed) {
        boolean isStray = isClosed && wasClosed;
        wasClosed = isClosed && !isStray;
        if (!isStray) {
            return completedFuture(null);
        }
        return context.isInUse(cluster)
                .thenCompose(isInUse -> isInUse
                        ? archive.delete(ArchivePaths.closed(cluster)).whenComplete((_, _) -> closeIfLeft())
                        : completedFuture(null));
    }

    /** The command may have been repeated during the delete. */
    private void closeIfLeft() {
        CompletableFuture<Boolean> closing = context.isInUse(cluster)
                .thenCompose(isInUse -> isInUse
                        ? completedFuture(false)
                        : archive.create(ArchivePaths.closed(cluster), new ByteWriter()));
        Futures.whenDone(closing, (_, failure) -> {
            if (failure != null) {
                context.loop().schedule(RETRY_MILLIS, this::closeIfLeft);
            }
        });
    }
}
