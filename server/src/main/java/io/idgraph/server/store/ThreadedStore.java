package io.idgraph.server.store;

import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Runs one store's calls on threads of its own, so that a mount which hangs holds up nothing else. */
final class ThreadedStore implements ObjectStore {
    private static final int THREADS = 16;
    private static final Pattern NAME = Pattern.compile("([\\w-][\\w.-]*(/|$))*");

    private final Loop loop;
    private final BlockingStore store;
    private final long timeoutMillis;
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("archive-", 0).daemon().factory());

    ThreadedStore(Loop loop, BlockingStore store, long timeoutMillis) {
        this.loop = loop;
        this.store = store;
        this.timeoutMillis = timeoutMillis;
        threads.allowCoreThreadTimeOut(true);
    }

    @Override
    public CompletableFuture<Boolean> create(String name, byte[] bytes) {
        return run(name, () -> store.create(name, bytes));
    }

    @Override
    public CompletableFuture<byte[]> get(String name) {
        return run(name, () -> store.get(name));
    }

    @Override
    public CompletableFuture<List<String>> list(String folder) {
        return run(folder, () -> store.list(folder).stream().sorted().toList());
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return run(name, () -> {
                    store.delete(name);
                    return name;
                })
                .thenAccept(_ -> {});
    }

    @Override
    public boolean canBeUnmounted() {
        return store instanceof DirectoryStore;
    }

    private <T> CompletableFuture<T> run(String name, Call<T> call) {
        // Names are also read from manifests, and none may lead out of the store.
        if (!NAME.matcher(name).matches()) {
            return CompletableFuture.failedFuture(new StoreException(Kind.DAMAGED, "no object can be named " + name));
        }
        var done = new CompletableFuture<T>();
        Runnable task = () -> {
            try {
                T result = call.run();
                loop.execute(() -> done.complete(result));
            } catch (StoreException failure) {
                loop.execute(() -> done.completeExceptionally(failure));
            } catch (RuntimeException bug) {
                InternalErrors.report(bug);
                loop.execute(() -> done.completeExceptionally(new StoreException(Kind.UNREACHABLE, "internal error")));
            }
        };
        Loop.Timer timeout = loop.schedule(timeoutMillis, () -> {
            threads.remove(task);
            done.completeExceptionally(new StoreException(Kind.UNREACHABLE, "it did not answer in time"));
        });
        threads.execute(task);
        return done.whenComplete((_, _) -> timeout.cancel());
    }

    private interface Call<T> {
        T run() throws StoreException;
    }
}
