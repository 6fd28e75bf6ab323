package io.idgraph.backup.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Tells an archive from the bare directory that an unmounted one leaves, which lists nothing, lacks every object and takes
 * any write. Only the archive has claims. The futures fail like the store's.
 */
record Mount(ObjectStore store) {
    /**
     * An answer that a bare directory would give too is checked, and then asked for again, since the mount may have come
     * back just before the check.
     */
    <T> CompletableFuture<T> checked(String name, Supplier<CompletableFuture<T>> call, Predicate<T> mayBeBare) {
        return call.get()
                .thenCompose(first ->
                        mayBeBare.test(first) ? require(name).thenCompose(_ -> call.get()) : completedFuture(first));
    }

    /** Fails as unreachable unless the archive is there, with the cluster's folder that the name lies in, if any. */
    CompletableFuture<Void> require(String name) {
        OptionalLong cluster = ArchivePaths.clusterOf(name);
        if (cluster.isEmpty()) {
            return requireAnyClaim(_ -> true, "it has no cluster's folder, as when its directory is not mounted");
        }
        String claim = ArchivePaths.claim(cluster.getAsLong());
        return has(claim)
                .thenCompose(isThere -> isThere
                        ? completedFuture(null)
                        : requireAnyClaim(
                                clusters -> clusters.contains(cluster.getAsLong()),
                                claim + " is missing, as when its directory is not mounted"));
    }

    /** Unchecked. */
    CompletableFuture<Optional<byte[]>> find(String name) {
        return orIf(Kind.MISSING, Optional.empty(), store.get(name).thenApply(Optional::of));
    }

    static <T> CompletableFuture<T> orIf(Kind failure, T instead, CompletableFuture<T> call) {
        return call.exceptionallyCompose(thrown -> Archive.causeOf(thrown).kind() == failure
                ? completedFuture(instead)
                : CompletableFuture.failedFuture(thrown));
    }

    private CompletableFuture<Boolean> has(String name) {
        return orIf(Kind.COLD, true, find(name).thenApply(Optional::isPresent));
    }

    private CompletableFuture<Void> requireAnyClaim(Predicate<List<Long>> areRight, String lack) {
        return store.list("").thenApply(ArchivePaths::numbersAmong).thenCompose(clusters -> {
            if (clusters.isEmpty() || !areRight.test(clusters)) {
                return unreachable(lack);
            }
            return requireClaimAmong(clusters);
        });
    }

    CompletableFuture<Void> requireClaimAmong(List<Long> clusters) {
        String claim = ArchivePaths.claim(clusters.getLast());
        return has(claim).thenCompose(isThere -> {
            if (isThere) {
                return completedFuture(null);
            }
            return clusters.size() > 1
                    ? requireClaimAmong(clusters.subList(0, clusters.size() - 1))
                    : unreachable(claim + " is missing. If the directory is mounted, put an empty file there");
        });
    }

    private static CompletableFuture<Void> unreachable(String why) {
        return CompletableFuture.failedFuture(new StoreException(Kind.UNREACHABLE, why));
    }
}
