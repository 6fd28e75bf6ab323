package io.idgraph.cluster.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivedExtent;
import io.idgraph.cluster.archive.Archives;
import io.idgraph.cluster.archive.LogExtent;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.control.api.Levels;
import io.idgraph.rpc.Futures;
import java.util.concurrent.CompletableFuture;

/** Keeps the {@link ArchivedExtent} up with the surveys. What fails waits for the next one. */
final class ExtentKeeper {
    private static final long CHECK_MILLIS = 60_000;

    private final BackupContext context;
    private final ArchivedExtent record;

    private long savedTotal;
    private long checkAt = Long.MIN_VALUE;
    private boolean isMarked;
    private boolean isBusy;

    ExtentKeeper(BackupContext context, Archives.Destination destination) {
        this.context = context;
        record = new ArchivedExtent(destination.archive(), destination.cluster());
    }

    void checkSoon() {
        checkAt = Long.MIN_VALUE;
    }

    void update(LogExtent surveyed) {
        boolean isDue = surveyed.total() != savedTotal || context.loop().millis() >= checkAt;
        if (isBusy || !isDue || context.directory().level() < Levels.SECOND) {
            return;
        }
        isBusy = true;
        CompletableFuture<LogExtent> saved = record.fetch();
        Futures.whenDone(
                Archive.flawIn(saved).thenCompose(flaw -> {
                    LogExtent known = flaw.isEmpty() ? saved.join() : LogExtent.UNKNOWN;
                    LogExtent next = known.raisedTo(surveyed);
                    return isMarked && flaw.isEmpty() && next.total() == known.total()
                            ? completedFuture(null)
                            : replaceWith(next);
                }),
                (_, failure) -> {
                    isBusy = false;
                    if (failure == null) {
                        savedTotal = surveyed.total();
                        checkAt = context.loop().millis() + CHECK_MILLIS;
                    }
                });
    }

    /** It deletes only what it saw before it wrote, so two leaders never delete each other's. */
    private CompletableFuture<Void> replaceWith(LogExtent next) {
        return record.names()
                .thenCompose(older -> record.save(next, context.loop().random())
                        .thenCompose(_ -> isMarked ? completedFuture(null) : record.markAsKept())
                        .thenRun(() -> isMarked = true)
                        .thenCompose(_ -> Sweep.over(older, record.archive()::delete)));
    }
}
