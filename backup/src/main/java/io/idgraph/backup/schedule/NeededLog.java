package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The log objects that may follow some tenants' snapshots. It goes by their numbers, since slow clocks may have dated them. */
final class NeededLog {
    private final Archive archive;
    private final List<List<SavedSnapshot>> byTenant = new ArrayList<>();
    private LogExtent unneeded;

    NeededLog(Archive archive, LogExtent surveyed) {
        this.archive = archive;
        unneeded = surveyed;
    }

    void add(List<SavedSnapshot> oldestFirst) {
        byTenant.add(oldestFirst);
    }

    CompletableFuture<Void> readManifests() {
        return Sweep.over(byTenant, this::readOldestSound);
    }

    /** Once the manifests are read. */
    boolean includes(LogObjectName name) {
        return name.sequence() >= unneeded.objectsOf(name.shard());
    }

    private CompletableFuture<Void> readOldestSound(List<SavedSnapshot> snapshots) {
        if (snapshots.isEmpty()) {
            return completedFuture(null);
        }
        return Archive.flawIn(SnapshotManifest.fetch(archive, snapshots.getFirst())
                        .thenAccept(manifest -> unneeded = unneeded.loweredTo(manifest.logBefore())))
                .thenCompose(flaw -> flaw.isEmpty()
                        ? completedFuture(null)
                        : readOldestSound(snapshots.subList(1, snapshots.size())));
    }
}
