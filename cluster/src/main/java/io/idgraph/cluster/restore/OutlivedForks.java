package io.idgraph.cluster.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.ArchivePaths;
import io.idgraph.cluster.archive.Fork;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.cluster.logarchive.LogObjectName;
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
    /** Fails with {@code CONFLICT} if the latest tenant of one of the names is such a one. */
    CompletableFuture<Void> requireNoneAmong(List<String> names) {
        Map<Long, List<Registers.Source>> heirsByFolder = new HashMap<>();
        for (String name : names) {
            List<Registers.Source> sources = registers.named(name);
            for (Registers.Source earlier : sources) {
                if (sources.getFirst()
                        .lineage()
                        .ancestors()
                        .contains(earlier.lineage().id())) {
                    heirsByFolder
                            .computeIfAbsent(earlier.cluster(), _ -> new ArrayList<>())
                            .add(sources.getFirst());
                }
            }
        }
        Map<Long, CompletableFuture<Long>> objects = new HashMap<>();
        return Fork.list(archive)
                .thenCompose(forks -> Sweep.over(
                        forks.stream()
                                .filter(fork -> heirsByFolder.containsKey(fork.cluster()))
                                .toList(),
                        fork -> objects.computeIfAbsent(fork.cluster(), folder -> LogObjectName.count(archive, folder))
                                .thenCompose(now -> now > fork.objects()
                                        ? requireNoneFrom(fork, heirsByFolder.getOrDefault(fork.cluster(), List.of()))
                                        : completedFuture(null))));
    }

    private CompletableFuture<Void> requireNoneFrom(Fork fork, List<Registers.Source> heirs) {
        return fork.lineages(archive).thenAccept(beganThere -> {
            for (Registers.Source heir : heirs) {
                if (beganThere.test(heir.lineage().id())) {
                    throw new ServiceException(
                            Failure.CONFLICT,
                            "the cluster " + ArchivePaths.number(fork.cluster()) + " went on archiving after "
                                    + ArchivePaths.number(heir.cluster()) + " had restored " + heir.name()
                                    + " from it, so each may have events that the other lacks; choose with --cluster");
                }
            }
        });
    }
}
