package io.idgraph.backup.recovery;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.logarchive.Doubts;
import io.idgraph.backup.replay.LaterLog;
import io.idgraph.backup.restore.Base;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.graph.policy.Edition;
import io.idgraph.platform.Loop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's sound snapshot in its cluster's archive, or else its birth, and the archived log that follows it. Close it after use.
 *
 * @param later null unless the log goes on at a later level than the cluster's
 */
record ArchivedTenant(
        Archive archive,
        Base base,
        ArchivedLog log,
        ArchivedRun run,
        @Nullable LaterLevel later) {
    /**
     * The part of the log that the cluster cannot replay.
     *
     * @param lastErasure its position, or 0
     */
    record LaterLevel(long lastErasure, long end) {}

    /** The log ends where a cluster of this level can follow it no further. */
    static CompletableFuture<ArchivedTenant> withLog(
            Loop loop, ScratchFile scratch, Archive archive, Base base, FolderHistories histories, int level) {
        return ArchivedLog.load(loop, scratch, archive, base.cluster(), histories, List.of(base.start()))
                .thenCompose(log -> log.runOf(base.lineage().id())
                        .thenApply(run -> run.doubts().otherHistory() == null
                                ? run
                                : run.endedBy(run.doubts().otherHistory()))
                        .thenCompose(run ->
                                new ArchivedTenant(archive, base, log, run, null).within(Editions.at(level), loop)));
    }

    private CompletableFuture<ArchivedTenant> within(Edition edition, Loop loop) {
        if (edition == Edition.CURRENT) {
            return CompletableFuture.completedFuture(this);
        }
        return new LaterLog(loop, run, base.position())
                .endOf(edition)
                .thenCompose(end -> end.isEmpty()
                        ? CompletableFuture.completedFuture(this)
                        : new LaterLog(loop, run, end.get())
                                .lastErasure()
                                .thenApply(erasure -> new ArchivedTenant(
                                        archive,
                                        base,
                                        log,
                                        run.endedAt(end.get(), Editions.REST_IS_LATER),
                                        new LaterLevel(erasure, run.end()))));
    }

    /** Whether the archived history goes through the end of the home's log. Before the snapshot only a leap over that end can tell otherwise. */
    CompletableFuture<Boolean> continues(HomeRemains home) {
        long end = home.logEnd();
        if (end <= base.position()) {
            return CompletableFuture.completedFuture(
                    end == base.position()
                            ? home.digest() == base.digest()
                            : CounterJump.eraOf(end) == CounterJump.eraOf(base.position()) || !base.hasLeaptOver(end));
        }
        return run.after(end - 1)
                .thenApply(records -> !records.isEmpty()
                        && records.getFirst().before() < end
                        && records.getFirst().link().digest() == home.digest());
    }

    /** Whether the record is the next in the archived history. */
    boolean leadsTo(HistoryRecord record) {
        return !record.link().isNone()
                && record.follows() == run.end()
                && record.link().previous() == run.digest().orElse(base.digest());
    }

    ArchivedTenant doubtedFor(String reason) {
        return new ArchivedTenant(archive, base, log, run.endedBy(reason), later);
    }

    /** Why it may lack erasures that the folder's removals do not show to be lost. */
    Optional<String> doubtAboutErasures() {
        Doubts doubts = run.doubts();
        return Optional.ofNullable(
                doubts.needsChoice() ? "two histories have written its removals" : doubts.lostRemovals());
    }

    void close() {
        log.close();
    }
}
