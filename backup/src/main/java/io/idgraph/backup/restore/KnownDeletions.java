package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Registers;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.Deletions;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The deletions that this cluster knew of when a restore began, and those that the restore has brought. */
final class KnownDeletions {
    private static final long CLOCKS_APART_MILLIS = 1_000;

    private final LeaderContext context;
    private final long begunAt;
    private final long begunOnLoop;
    private Map<String, List<Deletion>> deletedHere = Map.of();
    private final Set<Long> lineages = new HashSet<>();

    KnownDeletions(LeaderContext context) {
        this.context = context;
        begunAt = context.directory().roughMillis();
        begunOnLoop = context.loop().millis();
        context.directory()
                .deletions()
                .all()
                .forEach(one -> lineages.add(one.lineage().id()));
    }

    /** For {@link #cover}, once the catalog is current. */
    void catchUp() {
        deletedHere = context.directory().deletions().all().stream().collect(Collectors.groupingBy(Deletion::name));
    }

    /**
     * This cluster may know of a deletion that has not reached this archive. It spares what was restored from the deleted
     * tenant, as when that has moved to another cluster. A namesake's counts only if none lives on here.
     */
    boolean cover(Registers.Source source, Registers registers, @Nullable TenantEntry namesake) {
        TenantLineage lineage = source.lineage();
        return !source.isLone()
                && (context.directory().deletions().coversLineage(lineage.id())
                        || ((namesake == null || namesake.lineage().root() != lineage.root())
                                && deletedHere.getOrDefault(source.name(), List.of()).stream()
                                        .anyMatch(one -> registers.isOfSibling(one, source.name(), lineage)
                                                && !lineage.descendsFrom(
                                                        one.lineage().id())
                                                && !registers.hasJudged(one, source.cluster()))));
    }

    /** So that a new tenant of a deleted name leaps here too. A restore ends no tenant that this cluster has. */
    CompletableFuture<Void> takeFrom(Registers registers, long cluster) {

        Set<Long> present = context.directory().backups().tenants().stream()
                .map(tenant -> tenant.lineage().id())
                .collect(Collectors.toSet());
        Deletions deletions = context.directory().deletions();
        List<Deletion> missing = registers.deletedFor(cluster).stream()
                .filter(deletion -> !deletions.coversLineage(deletion.lineage().id())
                        && !present.contains(deletion.lineage().id()))
                .toList();
        missing.forEach(one -> lineages.add(one.lineage().id()));
        return missing.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : deletions.commit(missing, context.deadline()).thenAccept(_ -> {});
    }

    /** Another run may have restored it meanwhile. Once this one has its stand-in, such a run would have ended that. */
    void requireNoNewOne(String name) {
        Collection<Deletion> all = context.directory().deletions().all();
        if (all.stream()
                .anyMatch(one -> one.name().equals(name)
                        && !lineages.contains(one.lineage().id())
                        && !wasSentBeforeStart(one))) {
            throw deletedSinceStart(name);
        }
    }

    /** A node that was cut off may have had a wrong time, and a paused machine's loop may have counted none. */
    private boolean wasSentBeforeStart(Deletion deletion) {
        long sentAt = context.directory().deletions().sentAt(deletion.tenant());
        long countedBack = context.directory().roughMillis() - (context.loop().millis() - begunOnLoop);
        return sentAt != 0 && sentAt + CLOCKS_APART_MILLIS < Math.min(begunAt, countedBack);
    }

    static ServiceException deletedSinceStart(String name) {
        return new ServiceException(Failure.GONE, "the tenant " + name + " has been deleted since the restore began");
    }
}
