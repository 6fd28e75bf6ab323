package io.idgraph.backup.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.graph.policy.Edition;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Finds a tenant's newest sound snapshot at or before a position, in folders that are given latest first. It takes none that is known to be of a history which is not wanted. */
public final class SnapshotSearch {
    private static final int READS_AT_ONCE = 2;

    /**
     * What a search came to.
     *
     * @param oldest the lowest position of any snapshot, or 0
     * @param furthest the highest
     * @param damage that of the snapshots which were tried in vain
     * @param passedOver the folders later than the snapshot's
     */
    public record Found(
            @Nullable SnapshotManifest snapshot,
            long oldest,
            long furthest,
            List<String> damage,
            List<TenantFolder> passedOver) {}

    private final Archive archive;
    private final Patience patience;
    private final LongFunction<FolderHistories> histories;
    private final List<TenantFolder> folders;
    private final List<SavedSnapshot> newestFirst = new ArrayList<>();
    private final List<String> damage = new ArrayList<>();
    private Edition latest = Edition.CURRENT;
    private @Nullable SnapshotManifest chosen;

    private SnapshotSearch(
            Archive archive, Patience patience, LongFunction<FolderHistories> histories, List<TenantFolder> folders) {
        this.histories = histories;
        this.archive = archive;
        this.patience = patience;
        this.folders = folders;
    }

    /** Reads every part, and goes back as far as it must, also past those of later editions. */
    public static CompletableFuture<Found> loadableAmong(
            Archive archive,
            Patience patience,
            LongFunction<FolderHistories> histories,
            List<TenantFolder> folders,
            long atMost,
            Edition latest) {
        var search = new SnapshotSearch(archive, patience, histories, folders);
        search.latest = latest;
        return search.list(atMost).thenCompose(candidates -> search.choose(candidates, true));
    }

    /** Passes over a damaged one only for another at its position, as an idle tenant has. Without such, no part is read. */
    public static CompletableFuture<Found> newestAmong(
            Archive archive,
            Patience patience,
            LongFunction<FolderHistories> histories,
            List<TenantFolder> folders,
            long atMost) {
        var search = new SnapshotSearch(archive, patience, histories, folders);
        return search.list(atMost).thenCompose(candidates -> {
            List<SavedSnapshot> twins = candidates.stream()
                    .takeWhile(
                            other -> other.position() == candidates.getFirst().position())
                    .toList();
            return search.choose(twins, twins.size() > 1);
        });
    }

    private CompletableFuture<List<SavedSnapshot>> list(long atMost) {
        return Sweep.over(
                        folders,
                        1,
                        folder -> patience.with(() -> archive.snapshots(folder.cluster(), folder.lineage()))
                                .thenCompose(
                                        listing -> Sweep.over(listing.saved().reversed(), 1, this::addUnlessForeign)))
                .thenApply(_ -> newestFirst.stream()
                        .filter(saved -> saved.position() <= atMost)
                        .toList());
    }

    private CompletableFuture<?> addUnlessForeign(SavedSnapshot saved) {
        FolderHistories ofFolder = histories.apply(saved.id().cluster());
        if (!ofFolder.isForked()) {
            return completedFuture(newestFirst.add(saved));
        }
        CompletableFuture<SnapshotManifest> manifest = patience.with(() -> SnapshotManifest.fetch(archive, saved));
        return Archive.flawIn(manifest).thenAccept(flaw -> {
            if (flaw.isPresent() || ofFolder.fitOf(manifest.join().mark()) != FolderHistories.Fit.FOREIGN) {
                newestFirst.add(saved);
            }
        });
    }

    private CompletableFuture<Found> choose(List<SavedSnapshot> candidates, boolean readsParts) {
        return Sweep.over(candidates, 1, saved -> chosen == null ? attempt(saved, readsParts) : completedFuture(null))
                .thenApply(_ -> new Found(
                        chosen,
                        newestFirst.stream()
                                .mapToLong(SavedSnapshot::position)
                                .min()
                                .orElse(0),
                        newestFirst.stream()
                                .mapToLong(SavedSnapshot::position)
                                .max()
                                .orElse(0),
                        damage,
                        folders.stream().takeWhile(folder -> !hasChosen(folder)).toList()));
    }

    private boolean hasChosen(TenantFolder folder) {
        return chosen != null
                && folder.equals(
                        new TenantFolder(chosen.id().cluster(), chosen.id().lineage()));
    }

    private CompletableFuture<Void> attempt(SavedSnapshot saved, boolean readsParts) {
        return Archive.flawIn(patience.with(() -> SnapshotManifest.fetch(archive, saved))
                        .thenCompose(manifest -> isLoadable(manifest).thenCompose(isLoadable -> {
                            if (!isLoadable) {
                                damage.add(Editions.REST_IS_LATER);
                                return completedFuture(null);
                            }
                            return Sweep.over(
                                            readsParts ? manifest.objects() : List.<String>of(),
                                            READS_AT_ONCE,
                                            this::get)
                                    .thenRun(() -> chosen = manifest);
                        })))
                .thenAccept(flaw -> flaw.ifPresent(damage::add));
    }

    private CompletableFuture<Boolean> isLoadable(SnapshotManifest manifest) {
        return latest == Edition.CURRENT
                ? completedFuture(true)
                : get(manifest.home().objectsIn(manifest.id()).getFirst().name())
                        .thenApply(first -> latest.isAtLeast(SnapshotLoads.editionIn(first)));
    }

    private CompletableFuture<ByteReader> get(String name) {
        return patience.with(() -> archive.get(name));
    }
}
