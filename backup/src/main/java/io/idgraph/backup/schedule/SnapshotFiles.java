package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.rpc.Sweep;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks and deletes whole snapshots. */
record SnapshotFiles(Archive archive) {
    /** What is missing or damaged, if anything. It fails if the archive cannot be read. */
    CompletableFuture<Optional<String>> flawOf(SavedSnapshot snapshot) {
        return Archive.flawIn(SnapshotManifest.fetch(archive, snapshot)
                .thenCompose(manifest -> Sweep.over(manifest.objects(), 2, archive::get)));
    }

    /** The manifest first, so that no restore finds one without its parts. */
    CompletableFuture<Void> delete(SavedSnapshot snapshot) {
        return archive.delete(ArchivePaths.manifest(snapshot)).thenCompose(_ -> deleteParts(snapshot.id()));
    }

    CompletableFuture<Void> deleteParts(SnapshotId snapshot) {
        return archive.deleteParts(snapshot);
    }
}
