package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The damage found in the cluster's archive since it last passed {@code backup verify}. A note there tells the next leader. */
final class Findings {
    private final Archive archive;
    private final String note;
    private @Nullable String latest;
    private boolean isChecked;

    Findings(Destination destination) {
        archive = destination.archive();
        note = ArchivePaths.damage(destination.cluster());
        Futures.onSuccess(archive.get(note), in -> latest = isChecked ? latest : in.string());
    }

    /** Never fails. */
    CompletableFuture<Void> add(String flaw) {
        isChecked = true;
        latest = flaw;
        return archive.create(note, new ByteWriter().string(flaw))
                .exceptionally(Futures.fallingBackTo(() -> false))
                .thenAccept(_ -> {});
    }

    CompletableFuture<Void> clear() {
        isChecked = true;
        latest = null;
        return archive.delete(note);
    }

    List<Problem> problems() {
        return latest == null
                ? List.of()
                : List.of(new Problem(
                        "archive_damaged",
                        latest + ". A restore to an earlier position may fail, even after a new snapshot."
                                + " This is listed until `idgraph backup verify` passes"));
    }
}
