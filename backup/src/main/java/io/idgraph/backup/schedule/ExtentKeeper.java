package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivedExtent;
import io.idgraph.backup.archive.ArchivedExtent.Ends;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Sweep;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Keeps the {@link ArchivedExtent} up with the surveys, and ahead of pruning. What fails waits for the next survey. */
final class ExtentKeeper {
    private static final long CHECK_MILLIS = 60_000;

    private static final long LEAD_MILLIS = Duration.ofHours(1).toMillis();

    private final BackupContext context;
    private final ArchivedExtent record;

    private long savedTotal;
    private long savedBound;
    private Map<Long, Long> savedRemovals = Map.of();
    private long unprunedFromMillis = Long.MAX_VALUE;
    private boolean isUnmarked;
    private long checkAt = Long.MIN_VALUE;
    private boolean isMarked;
    /** Whether the last save worked. */
    private CompletableFuture<Boolean> lastSave = completedFuture(true);

    ExtentKeeper(BackupContext context, Archives.Destination destination) {
        this.context = context;
        record = new ArchivedExtent(destination.archive(), destination.cluster());
    }

    /** Pruning may be what makes room for the record, so it also goes on once the bound is void. */
    boolean allowsPruningBefore(long millis) {
        return millis <= savedBound || isUnmarked;
    }

    /** See {@link Ends}. It is the end of time until the record has been read. */
    long unprunedFromMillis() {
        return unprunedFromMillis;
    }

    void checkSoon() {
        checkAt = Long.MIN_VALUE;
    }

    void update(LogExtent surveyed, Map<Long, Long> removals, Retention retention) {
        long bound = (Math.max(0, retention.nowMillis() - retention.keepMillis()) / LEAD_MILLIS + 2) * LEAD_MILLIS;
        boolean isDue = surveyed.total() != savedTotal
                || bound != savedBound
                || !removals.equals(savedRemovals)
                || context.loop().millis() >= checkAt;
        if (!lastSave.isDone() || !isDue) {
            return;
        }
        var isSaved = new CompletableFuture<Boolean>();
        lastSave = isSaved;
        CompletableFuture<Ends> saved = record.fetch();
        CompletableFuture<Void> saving = Archive.flawIn(saved).thenCompose(flaw -> {
            Ends known = flaw.isEmpty() ? saved.join() : Ends.UNKNOWN;
            // A folder with a log and no bound may have been pruned by any retention time.
            long before = known.unprunedFromMillis() == Ends.UNKNOWN.unprunedFromMillis()
                    ? (surveyed.total() == 0 ? 0 : retention.nowMillis())
                    : known.unprunedFromMillis();
            Ends next = new Ends(known.log(), before, known.removals())
                    .raisedTo(new Ends(surveyed, bound, new TreeMap<>(removals)));
            unprunedFromMillis = next.unprunedFromMillis();
            return isMarked && next.equals(known) ? completedFuture(null) : replaceWith(next);
        });
        Futures.whenDone(
                saving.exceptionallyCompose(
                        thrown -> giveWayToPruning(retention).thenCompose(_ -> CompletableFuture.failedFuture(thrown))),
                (_, failure) -> {
                    if (failure == null) {
                        savedTotal = surveyed.total();
                        savedBound = bound;
                        savedRemovals = removals;
                        checkAt = context.loop().millis() + CHECK_MILLIS;
                    }
                    isSaved.complete(failure == null);
                });
    }

    /**
     * Whether the record comes to have a tenant's removals up to a position.
     *
     * @param update calls {@link #update} with those
     */
    CompletableFuture<Boolean> await(long lineage, long position, Runnable update) {
        if (savedRemovals.getOrDefault(lineage, 0L) >= position) {
            return completedFuture(true);
        }
        if (lastSave.isDone()) {
            update.run();
        }
        return lastSave.thenCompose(isSaved -> isSaved ? await(lineage, position, update) : completedFuture(false));
    }

    private CompletableFuture<Void> giveWayToPruning(Retention retention) {
        if (retention.nowMillis() - retention.keepMillis() <= savedBound) {
            return completedFuture(null);
        }
        isMarked = false;
        unprunedFromMillis = Long.MAX_VALUE;
        return record.unmark().thenRun(() -> isUnmarked = true);
    }

    /** It deletes only what it saw before it wrote, so two leaders never delete each other's. */
    private CompletableFuture<Void> replaceWith(Ends next) {
        return record.names()
                .thenCompose(older -> record.save(next, context.loop().random())
                        .thenRun(() -> isUnmarked = false)
                        .thenCompose(_ -> isMarked ? completedFuture(null) : record.markAsKept())
                        .thenRun(() -> isMarked = true)
                        .thenCompose(_ -> Sweep.over(older, record.archive()::delete)
                                .exceptionally(Futures.fallingBackTo(() -> null))));
    }
}
