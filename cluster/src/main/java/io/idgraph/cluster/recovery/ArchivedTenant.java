package io.idgraph.cluster.recovery;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.logarchive.ArchivedLog;
import io.idgraph.cluster.logarchive.ArchivedRun;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.cluster.state.Leap;
import io.idgraph.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A tenant's sound snapshot in its cluster's archive, and the archived log that follows it. Close it after use. */
record ArchivedTenant(Archive archive, SnapshotManifest snapshot, ArchivedLog log, ArchivedRun run) {
    static CompletableFuture<ArchivedTenant> withLog(
            Loop loop, ScratchFile scratch, Archive archive, SnapshotManifest snapshot) {
        return ArchivedLog.load(
                        loop, scratch, archive, snapshot.id().cluster(), List.of(ArchivedLog.Start.of(snapshot)))
                .thenCompose(log -> log.runOf(snapshot.lineage().id())
                        .thenApply(run -> new ArchivedTenant(archive, snapshot, log, run)));
    }

    /** Whether the archived history goes through the end of the home's log. Before the snapshot only a leap can tell otherwise. */
    CompletableFuture<Boolean> continues(HomeRemains home) {
        long end = home.logEnd();
        if (end <= snapshot.position()) {
            return CompletableFuture.completedFuture(
                    end == snapshot.position()
                            ? home.digest() == snapshot.head().digest()
                            : Leap.eraOf(end) == Leap.eraOf(snapshot.position()));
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
                && record.link().previous()
                        == run.digest().orElse(snapshot.head().digest());
    }

    void close() {
        log.close();
    }
}
