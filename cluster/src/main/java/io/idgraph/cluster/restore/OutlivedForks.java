package io.idgraph.cluster.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Fork;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.archive.TenantFolder;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.TenantLineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Finds the tenants whose source went on archiving after they were restored from it. Those may be a drill's, though the
 * source was lost before it could note a rival.
 */
public record OutlivedForks(Archive archive, Registers registers) {
    /**
     * The latest tenant of a name, and an earlier folder that it comes from.
     *
     * @param cluster its own folder, or 0 if it has been deleted
     */
    public record Heir(String name, long lineage, long cluster, long source) {
        boolean isDeleted() {
            return cluster == 0;
        }

        public String doubt() {
            return "the cluster " + ArchivePaths.number(source) + " went on archiving after "
                    + (isDeleted() ? "another" : ArchivePaths.number(cluster)) + " had restored " + name
                    + " from it, so each may have events that the other lacks";
        }
    }

    public CompletableFuture<List<Heir>> find(Predicate<String> names) {
        Map<Long, List<Heir>> bySource = new HashMap<>();
        for (String name : registers.names().stream().filter(names).toList()) {
            Registers.Source latest = registers.named(name).getFirst();
            note(name, latest.lineage(), latest.cluster(), bySource);
        }
        for (Deletion deletion : registers.deletedFor(0)) {
            if (names.test(deletion.name()) && registers.named(deletion.name()).isEmpty()) {
                note(deletion.name(), deletion.lineage(), 0, bySource);
            }
        }

        if (bySource.isEmpty()) {
            return completedFuture(List.of());
        }

        List<Heir> found = new ArrayList<>();
        Map<Long, CompletableFuture<Long>> objects = new HashMap<>();
        return Fork.list(archive)
                .thenCompose(forks -> Sweep.over(
                        forks.stream()
                                .filter(fork -> bySource.containsKey(fork.cluster()))
                                .toList(),
                        fork -> objects.computeIfAbsent(fork.cluster(), folder -> LogObjectName.count(archive, folder))
                                .thenCompose(now -> now > fork.objects()
                                        ? collect(
                                                bySource.getOrDefault(fork.cluster(), List.of()),
                                                fork,
                                                nextEra(fork, forks),
                                                found)
                                        : completedFuture(null))))
                .thenApply(_ -> found);
    }

    private void note(String name, TenantLineage lineage, long cluster, Map<Long, List<Heir>> bySource) {
        registers.clustersWithLineOf(name, lineage).stream()
                .filter(source -> source != cluster)
                .forEach(source -> bySource.computeIfAbsent(source, _ -> new ArrayList<>())
                        .add(new Heir(name, lineage.id(), cluster, source)));
    }

    private CompletableFuture<Void> collect(List<Heir> heirs, Fork fork, long nextEra, List<Heir> found) {
        return fork.lineages(archive)
                .thenCompose(beganThere -> Sweep.over(
                        heirs,
                        heir -> (registers.lists(new TenantFolder(heir.source(), heir.lineage()))
                                        ? hasLeaptTo(fork, nextEra, heir)
                                        : completedFuture(beganThere.test(heir.lineage())))
                                .thenAccept(isFromFork -> {
                                    if (isFromFork) {
                                        found.add(heir);
                                    }
                                })));
    }

    private static long nextEra(Fork fork, List<Fork> all) {
        return all.stream()
                .filter(other -> other.cluster() == fork.cluster() && other.era() > fork.era())
                .mapToLong(Fork::era)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** A cold restore keeps the lineages, so only the eras tell its tenants from those of another. Its recoveries claim later ones. */
    private CompletableFuture<Boolean> hasLeaptTo(Fork fork, long nextEra, Heir heir) {
        // A source that has closed its folder may itself have gone on in the later one, but a drill looks the same.
        if (heir.isDeleted()) {
            return completedFuture(nextEra == Long.MAX_VALUE);
        }
        return archive.snapshots(heir.cluster(), heir.lineage()).thenCompose(listing -> {
            if (listing.saved().isEmpty()) {
                return completedFuture(false);
            }
            CompletableFuture<SnapshotManifest> oldest =
                    SnapshotManifest.fetch(archive, listing.saved().getFirst());
            return Archive.flawIn(oldest).thenApply(flaw -> {
                long era = flaw.isPresent() ? 0 : oldest.join().head().era();
                return era >= fork.era() && era < nextEra;
            });
        });
    }
}
