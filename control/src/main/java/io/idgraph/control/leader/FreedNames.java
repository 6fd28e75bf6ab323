package io.idgraph.control.leader;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.DeletionChanges;
import io.idgraph.control.catalog.DeletionChanges.FormerHolder;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one leader's term, when a deleted tenant's name may go to another. A node that has missed the deletion
 * takes the name for the old tenant, so that one's home must have logged its end first.
 */
public final class FreedNames {
    /** Short, since a request has other names too. The work goes on, and the caller asks again. */
    private static final long WAIT_MILLIS = 250;

    private final Loop loop;
    private final Coordinator coordinator;
    private final Catalog catalog;
    private final Fence fence;
    private final Map<FormerHolder, CompletableFuture<Void>> releases = new HashMap<>();

    /** Completes once no shard can serve the tenant again. It may be repeated. */
    public interface Fence {
        CompletableFuture<Void> stop(int tenant, long seed);
    }

    public FreedNames(Loop loop, Coordinator coordinator, Fence fence) {
        this.loop = loop;
        this.coordinator = coordinator;
        this.fence = fence;
        catalog = coordinator.catalog();
    }

    /** A name that is in use is not free, though its deletion may be in the log already. */
    boolean isFree(String name) {
        FormerHolder former = formerHolderOf(name);
        if (former == null) {
            return catalog.tenant(name) == null;
        }
        CompletableFuture<Void> release = releases.get(former);
        return release != null && release.state() == Future.State.SUCCESS;
    }

    /** Never fails: {@link #isFree} tells the outcome. */
    CompletableFuture<?> tryToFree(List<String> names) {
        CompletableFuture<Void> ended = Futures.allEnded(names.stream()
                .flatMap(name -> Stream.ofNullable(formerHolderOf(name)))
                .map(this::releaseOf)
                .toList());
        return ended.isDone() ? ended : CompletableFuture.anyOf(ended, Futures.sleep(loop, WAIT_MILLIS));
    }

    private @Nullable FormerHolder formerHolderOf(String name) {
        return new DeletionChanges(catalog).formerHolderOf(name);
    }

    private CompletableFuture<Void> releaseOf(FormerHolder former) {
        CompletableFuture<Void> release = releases.get(former);
        if (release == null || release.isCompletedExceptionally()) {
            release = fence.stop(former.tenant(), former.seed())
                    // An empty entry comes after every key that was proposed before the deletion was applied.
                    .thenCompose(_ -> coordinator.commit(List.of()))
                    .thenCompose(_ -> revokeLeftKeys(former.name()));
            releases.put(former, release);
        }
        return release;
    }

    /** At the first level, a key that is logged just behind its tenant's deletion is made all the same. */
    private CompletableFuture<Void> revokeLeftKeys(String name) {
        List<Change> revocations = catalog.keys().of(name).stream()
                .<Change>map(key -> new Change.KeyRevoked(key.hash()))
                .toList();
        return revocations.isEmpty() || catalog.tenant(name) != null
                ? CompletableFuture.completedFuture(null)
                : coordinator.commit(revocations);
    }
}
