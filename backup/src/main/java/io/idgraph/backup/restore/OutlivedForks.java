package io.idgraph.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Fork;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.archive.TenantFolder;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the tenants whose source went on archiving after they were restored from it. Those may be a drill's, though the
 * source was lost before it could note a rival.
 */
public record OutlivedForks(Archive archive, Registers registers) {
    /**
     * The latest tenant of a name, and an earlier folder that it comes from.
     *
     * @param cluster its own folder, or that of the cluster which deleted it
     */
    public record Heir(String name, long lineage, long cluster, long source, boolean isDeleted) {
        public String doubt() {
            return "the cluster " + ArchivePaths.number(source) + " went on archiving after "
                    + ArchivePaths.number(cluster) + " had restored " + name
                    + " from it, so each may have events that the other lacks";
        }
    }

    public CompletableFuture<List<Heir>> find(Predicate<String> names) {
        Map<Long, List<Heir>> bySource = new HashMap<>();
        for (String name : registers.names().stream().filter(names).toList()) {
            Registers.Source latest = registers.named(name).getFirst();
            note(name, latest.lineage(), latest.cluster(), false, bySource);
        }
        for (Deletion deletion : registers.deletedFor(0)) {
            if (names.test(deletion.name()) && registers.named(deletion.name()).isEmpty()) {
                note(deletion.name(), deletion.lineage(), registers.deleterOf(deletion), true, bySource);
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
                                        ? collect(bySource.getOrDefault(fork.cluster(), List.of()), fork, found)
                                        : completedFuture(null))))
                .thenApply(_ -> found);
    }

    public CompletableFuture<Registers> withoutDoubtedDeletions() {
        return find(registers::hasDeleted)
                .thenApply(heirs -> registers.withoutDeletionsOf(heirs.stream()
                        .filter(Heir::isDeleted)
                        .map(Heir::lineage)
                        .collect(Collectors.toSet())));
    }

    private void note(
            String name, TenantLineage lineage, long cluster, boolean isDeleted, Map<Long, List<Heir>> bySource) {
        registers.clustersWithLineOf(name, lineage).stream()
                .filter(source -> source != cluster)
                .forEach(source -> bySource.computeIfAbsent(source, _ -> new ArrayList<>())
                        .add(new Heir(name, lineage.id(), cluster, source, isDeleted)));
    }

    private CompletableFuture<Void> collect(List<Heir> heirs, Fork fork, List<Heir> found) {
        return fork.lineages(archive)
                .thenAccept(beganThere -> heirs.stream()
                        .filter(heir -> registers.lists(new TenantFolder(heir.source(), heir.lineage()))
                                ? isColdRestoreAt(fork, heir)
                                : beganThere.test(heir.lineage()))
                        .forEach(found::add));
    }

    /** A cold restore keeps the lineages, so only its era tells its tenants from those of another. */
    private boolean isColdRestoreAt(Fork fork, Heir heir) {
        List<Long> eras = registers.coldErasOf(heir.cluster());
        return !eras.isEmpty() && eras.getLast() == fork.era();
    }
}
