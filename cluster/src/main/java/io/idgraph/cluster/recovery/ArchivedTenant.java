package io.idgraph.cluster.recovery;

import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.logarchive.ArchivedRun;
import io.idgraph.cluster.replay.LaterLog;
import io.idgraph.cluster.restore.Base;
import io.idgraph.cluster.state.Leap;
import io.idgraph.graph.policy.Edition;
import io.idgraph.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A tenant's sound snapshot in its cluster's archive, or else its birth, and the archived log that follows it. Close it after use. */
record ArchivedTenant(Archive archive, Base base, ArchivedLog log, ArchivedRun run) {
    /** The log ends where a cluster of this level can follow it no further. */
    static CompletableFuture<ArchivedTenant> withLog(
            Loop loop, ScratchFile scratch, Archive archive, Base base, int level) {
        return ArchivedLog.load(loop, scratch, archive, base.cluster(), List.of(base.start()))
                .thenCompose(log -> log.runOf(base.lineage().id())
                        .thenCompose(run -> within(Editions.at(level), loop, base, run))
                        .thenApply(run -> new ArchivedTenant(archive, base, log, run)));
    }

    private static CompletableFuture<ArchivedRun> within(Edition edition, Loop loop, Base base, ArchivedRun run) {
        return edition == Edition.CURRENT
                ? CompletableFuture.completedFuture(run)
                : new LaterLog(loop, run, base.position())
                        .endOf(edition)
                        .thenApply(end -> end.map(position -> run.endedAt(position, Editions.REST_IS_LATER))
                                .orElse(run));
    }

    /** Whether the archived history goes through the end of the home's log. Before the snapshot only a leap can tell otherwise. */
    CompletableFuture<Boolean> continues(HomeRemains home) {
        long end = home.logEnd();
        if (end <= base.position()) {
            return CompletableFuture.completedFuture(
                    end == base.position()
                            ? home.digest() == base.digest()
                            : Leap.eraOf(end) == Leap.eraOf(base.position()));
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
        return new ArchivedTenant(archive, base, log, run.endedBy(reason));
    }

    void close() {
        log.close();
    }
}
