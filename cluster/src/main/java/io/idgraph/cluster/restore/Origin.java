package io.idgraph.cluster.restore;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.SnapshotListing;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.cluster.state.Leap;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;

/**
 * Where in an archive a tenant is restored from.
 *
 * @param latest has the keys, which do not go back with the position
 * @param hasLog false for a lone snapshot
 * @param eraOnRecord the highest that its snapshots show
 * @param furthest the position of its newest snapshot
 * @param bars the folders of the removals that count for it
 */
record Origin(
        SnapshotManifest snapshot,
        Registers.Source latest,
        boolean hasLog,
        long eraOnRecord,
        long furthest,
        List<ArchivedBars> bars) {
    private record Candidate(Registers.Source source, SavedSnapshot snapshot) {}

    /**
     * Finds the newest snapshot at or before a position. A tenant that was itself restored may have it only under its
     * forebear.
     *
     * @param sources of one name, the latest first
     */
    static CompletableFuture<Origin> find(
            Archive archive, Registers registers, List<Registers.Source> sources, long to) {
        Registers.Source latest = sources.getFirst();
        List<Registers.Source> line = sources.stream()
                .filter(source -> latest.lineage().descendsFrom(source.lineage().id()))
                .toList();
        List<CompletableFuture<SnapshotListing>> listings = line.stream()
                .map(source ->
                        archive.snapshots(source.cluster(), source.lineage().id()))
                .toList();
        return Futures.all(listings).thenCompose(_ -> {
            List<Candidate> newestFirst = new ArrayList<>();
            for (int i = 0; i < line.size(); i++) {
                for (SavedSnapshot saved : listings.get(i).join().saved().reversed()) {
                    newestFirst.add(new Candidate(line.get(i), saved));
                }
            }
            LongSummaryStatistics positions = newestFirst.stream()
                    .mapToLong(candidate -> candidate.snapshot().position())
                    .summaryStatistics();
            Candidate best = newestFirst.stream()
                    .filter(candidate -> candidate.snapshot().position() <= to)
                    .findFirst()
                    .orElseThrow(() -> noSnapshot(positions));
            List<ArchivedBars> bars = registers.barsFor(archive, latest.cluster(), latest.name(), latest.lineage());
            return SnapshotManifest.fetch(archive, best.snapshot())
                    .thenApply(manifest -> new Origin(
                            manifest,
                            latest,
                            !best.source().isLone(),
                            Math.max(manifest.head().era(), Leap.eraOf(positions.getMax())),
                            positions.getMax(),
                            bars));
        });
    }

    private static ServiceException noSnapshot(LongSummaryStatistics positions) {
        return new ServiceException(
                Failure.NOT_FOUND,
                positions.getCount() == 0
                        ? "the archive has no finished snapshot of it"
                        : "the archive does not reach back that far; its oldest snapshot is at position "
                                + positions.getMin());
    }
}
