package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.SnapshotId;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Checks and deletes whole snapshots. */
record SnapshotFiles(Archive archive) {
    /** What is missing or damaged, if anything. It fails if the archive cannot be read. */
    CompletableFuture<Optional<String>> flawOf(SavedSnapshot snapshot) {
        return flawIn(SnapshotManifest.fetch(archive, snapshot)
                .thenCompose(manifest -> Sweep.over(manifest.objects(), 2, archive::get)));
    }

    /** Tells damage, which is an answer, from an archive that gives none. */
    static CompletableFuture<Optional<String>> flawIn(CompletableFuture<?> reading) {
        return reading.handle((_, thrown) -> {
            ServiceException failure = thrown == null ? null : ServiceException.of(thrown);
            if (failure != null && failure.failure() == Failure.UNAVAILABLE) {
                throw failure;
            }
            return Optional.ofNullable(failure).map(ServiceException::getMessage);
        });
    }

    /** The manifest first, so that no restore finds one without its parts. */
    CompletableFuture<Void> delete(SavedSnapshot snapshot) {
        return archive.delete(ArchivePaths.manifest(snapshot)).thenCompose(_ -> deleteParts(snapshot.id()));
    }

    CompletableFuture<Void> deleteParts(SnapshotId snapshot) {
        return archive.deleteParts(snapshot);
    }
}
