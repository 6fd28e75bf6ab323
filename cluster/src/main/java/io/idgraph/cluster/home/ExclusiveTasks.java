package io.idgraph.cluster.home;

import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls that wait for a pause in a tenant's writes. All that are waiting share one pause. */
final class ExclusiveTasks {
    private static final int WAITING_MAX = 2_000;

    private final List<Task<?>> reads = new ArrayList<>();
    private final List<Task<?>> changes = new ArrayList<>();

    boolean isEmpty() {
        return reads.isEmpty() && changes.isEmpty();
    }

    <T> CompletableFuture<T> addRead(Function<HomeReplica, CompletableFuture<T>> work) {
        return add(reads, work);
    }

    <T> CompletableFuture<T> addChange(Function<HomeReplica, CompletableFuture<T>> work) {
        return add(changes, work);
    }

    /** Reads first, then changes. Fails only if a change is left in doubt. */
    CompletableFuture<Void> runAll(HomeReplica home) {
        return run(reads, home).exceptionally(_ -> null).thenCompose(_ -> run(changes, home));
    }

    void close() {
        var notRun = ServiceException.tryOtherNode();
        drain(reads).forEach(task -> task.result().completeExceptionally(notRun));
        drain(changes).forEach(task -> task.result().completeExceptionally(notRun));
    }

    private static <T> CompletableFuture<T> add(List<Task<?>> tasks, Function<HomeReplica, CompletableFuture<T>> work) {
        if (tasks.size() >= WAITING_MAX) {
            throw new ServiceException(Failure.OVERLOADED, "too many calls are waiting for this tenant");
        }
        var task = new Task<>(work, new CompletableFuture<>());
        tasks.add(task);
        return task.result();
    }

    private static CompletableFuture<Void> run(List<Task<?>> tasks, HomeReplica home) {
        return Futures.all(drain(tasks).stream().map(task -> task.start(home)).toList());
    }

    private static List<Task<?>> drain(List<Task<?>> tasks) {
        List<Task<?>> taken = List.copyOf(tasks);
        tasks.clear();
        return taken;
    }

    private record Task<T>(Function<HomeReplica, CompletableFuture<T>> work, CompletableFuture<T> result) {
        CompletableFuture<Boolean> start(HomeReplica home) {
            Futures.forward(Futures.attempt(() -> work.apply(home)), result);
            return result.handle((_, thrown) -> {
                ServiceException error = thrown == null ? null : ServiceException.of(thrown);
                if (error != null && error.failure() == Failure.UNAVAILABLE) {
                    throw error;
                }
                return true;
            });
        }
    }
}
