package io.idgraph.cluster.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Fork;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.logarchive.LogObjectName;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the tenants whose source went on archiving after they were restored from it. Those may be a drill's, though the
 * source was lost before it could note a rival.
 */
record OutlivedForks(Archive archive, Registers registers) {
    /** The latest tenant of a name, living or deleted, and a folder of one of its forebears. */
    record Heir(String name, long lineage, boolean isDeleted, long source) {
        ServiceException doubt(long latest) {
            return new ServiceException(
                    Failure.CONFLICT,
                    "the cluster " + ArchivePaths.number(source) + " went on archiving after another had restored "
                            + name
                            + " from it, so each may have events that the other lacks; choose it or "
                            + ArchivePaths.number(latest) + " with --cluster"
                            + (isDeleted
                                    ? ". The other has deleted the tenant, so the first one's also needs --yes"
                                    : ""));
        }
    }

    CompletableFuture<List<Heir>> find() {
        Map<Long, List<Heir>> bySource = new HashMap<>();
        for (String name : registers.names()) {
            note(name, registers.named(name).getFirst().lineage(), false, bySource);
        }
        for (Deletion deletion : registers.deletedFor(0)) {
            if (registers.named(deletion.name()).isEmpty()) {
                note(deletion.name(), deletion.lineage(), true, bySource);
            }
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
                                        ? among(bySource.getOrDefault(fork.cluster(), List.of()), fork)
                                                .thenAccept(found::addAll)
                                        : completedFuture(null))))
                .thenApply(_ -> found);
    }

    private void note(String name, TenantLineage lineage, boolean isDeleted, Map<Long, List<Heir>> bySource) {
        for (long source : registers.clustersWithForebear(name, lineage)) {
            bySource.computeIfAbsent(source, _ -> new ArrayList<>())
                    .add(new Heir(name, lineage.id(), isDeleted, source));
        }
    }

    private CompletableFuture<List<Heir>> among(List<Heir> heirs, Fork fork) {
        return fork.lineages(archive)
                .thenApply(beganThere -> heirs.stream()
                        .filter(heir -> beganThere.test(heir.lineage()))
                        .toList());
    }
}
