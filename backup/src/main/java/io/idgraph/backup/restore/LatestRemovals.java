package io.idgraph.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.replay.LaterLog;
import io.idgraph.backup.replay.Replay;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.graph.state.Tombstones;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The removals that only the archived log or a snapshot has, for a restore that stops short of them. Only the rules know
 * whom an erasure took, so the tenant is built as it last was, read, and given up.
 *
 * @param onLoss hears why some are neither there nor among the archived removals
 */
record LatestRemovals(
        RestoreJob.Tools tools,
        Patience patience,
        Origin origin,
        Function<Origin, StandInBuild> builds,
        Consumer<String> onLoss) {
    /** @param run follows the origin's base */
    CompletableFuture<List<Tombstones>> past(long position, ArchivedRun run) {
        TenantFolder latest = origin.latest().folder();
        boolean isUnbroken = origin.base().folder().equals(latest) && run.end() >= origin.furthest();
        if (origin.latest().isLone()) {
            return completedFuture(List.of());
        }
        if (isUnbroken && position >= run.end()) {
            return noteLossPast(run, origin).thenApply(_ -> List.of());
        }
        return patience.with(archived()::completeThrough).thenCompose(complete -> {
            // Clones' removals can make the chain look complete past those of the originals.
            boolean isForked =
                    origin.search().registers().historiesOf(latest.cluster()).isForked();
            long after = isForked ? position : Math.max(position, complete);
            return isUnbroken ? noteLossPast(run, origin).thenCompose(_ -> along(run, after)) : alongOwnLog(after);
        });
    }

    private ArchivedBars archived() {
        TenantFolder latest = origin.latest().folder();
        return new ArchivedBars(origin.search().archive(), latest.cluster(), latest.lineage());
    }

    /** The archive may have lost the end of the removals. A run in an earlier folder says nothing of them. */
    private CompletableFuture<Void> noteLossPast(ArchivedRun run, Origin from) {
        Optional.ofNullable(run.doubts().lostRemovals()).ifPresent(onLoss);
        return run.mayLackRemovals()
                        || !from.base().folder().equals(origin.latest().folder())
                ? patience.with(() -> archived().lostEndAfter(run.end())).thenAccept(loss -> loss.ifPresent(onLoss))
                : completedFuture(null);
    }

    private CompletableFuture<List<Tombstones>> along(ArchivedRun run, long after) {
        boolean[] removes = {false};
        return new LaterLog(tools.context().loop(), run, after)
                .forEach(entries -> {
                    removes[0] |= entries.stream().anyMatch(LogEntry.OfEvent.class::isInstance);
                    return completedFuture(null);
                })
                .thenCompose(_ -> removes[0]
                        ? origin.search().newest().thenCompose(newest -> read(newest, run, after))
                        : completedFuture(List.of()));
    }

    /** Past a gap, or in a later folder, nothing shows whether a snapshot has such removals. */
    private CompletableFuture<List<Tombstones>> alongOwnLog(long after) {
        return origin.search()
                .newest()
                .thenCompose(newest -> newest.withOwnLog(
                        tools,
                        run -> noteLossPast(run, newest)
                                .thenCompose(_ -> run.end() > after
                                        ? read(newest, run, after)
                                        : completedFuture(List.<Tombstones>of()))));
    }

    private CompletableFuture<List<Tombstones>> read(Origin newest, ArchivedRun run, long after) {
        var replay = new Replay(tools.context().loop(), tools.context().groups());
        List<Tombstones> pages = new ArrayList<>();
        StandInBuild build = builds.apply(newest);
        return build.run(
                        run,
                        RestoreRequest.END,
                        made -> BarsPage.forEach(
                                replay.loop(),
                                key -> replay.barsOf(made, after, key),
                                0,
                                page -> completedFuture(pages.add(page))))
                .whenComplete((_, _) -> build.giveUp())
                .thenApply(_ -> pages);
    }
}
