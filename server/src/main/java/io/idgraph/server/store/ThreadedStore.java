package io.idgraph.server.store;

import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs one store's calls on threads of its own, so that a mount which hangs holds up nothing else. */
final class ThreadedStore implements ObjectStore {
    private static final int THREADS = 16;
    private static final Pattern NAME = Pattern.compile("([\\w-][\\w.-]*(/|$))*");

    private final Loop loop;
    private final BlockingStore store;
    private final long timeoutMillis;
    private final ThreadPoolExecutor threads;

    ThreadedStore(Loop loop, BlockingStore store, long timeoutMillis) {
        this.loop = loop;
        this.store = store;
        this.timeoutMillis = timeoutMillis;
        // Only a virtual thread leaves a socket when it is interrupted. In a mount that hangs, it would hold its
        // carrier.
        Thread.Builder builder =
                store instanceof DirectoryStore ? Thread.ofPlatform().daemon() : Thread.ofVirtual();
        threads = new ThreadPoolExecutor(
                THREADS,
                THREADS,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                builder.name("archive-", 0).factory());
        threads.allowCoreThreadTimeOut(true);
    }

    @Override
    public CompletableFuture<Boolean> create(String name, byte[] bytes) {
        return run(name, onProgress -> store.create(name, bytes, onProgress));
    }

    @Override
    public CompletableFuture<byte[]> get(String name) {
        return run(name, onProgress -> store.get(name, onProgress));
    }

    @Override
    public CompletableFuture<List<String>> list(String folder) {
        return run(folder, _ -> store.list(folder).stream().sorted().toList());
    }

    @Override
    public CompletableFuture<List<String>> listAfter(String folder, String child) {
        return run(folder, _ -> store.listAfter(folder, child).stream().sorted().toList());
    }

    @Override
    public CompletableFuture<Void> delete(String name) {
        return run(name, _ -> {
                    store.delete(name);
                    return name;
                })
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Draft> open(String name) {
        return run(name, _ -> store.open(name));
    }

    @Override
    public CompletableFuture<Boolean> publish(Draft draft, byte[] bytes) {
        return run(draft.name(), onProgress -> store.publish(draft, bytes, onProgress));
    }

    @Override
    public CompletableFuture<List<Draft>> drafts(String folder) {
        return run(folder, onProgress -> store.drafts(folder, onProgress));
    }

    @Override
    public CompletableFuture<Void> abort(Draft draft) {
        return run(draft.name(), _ -> {
                    store.abort(draft);
                    return draft;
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
        var watch = new Watch();
        Runnable work = () -> {
            try {
                T result = call.run(watch::noteProgress);
                loop.execute(() -> done.complete(result));
            } catch (StoreException failure) {
                loop.execute(() -> done.completeExceptionally(failure));
            } catch (RuntimeException bug) {
                InternalErrors.report(bug);
                loop.execute(() -> done.completeExceptionally(new StoreException(Kind.UNREACHABLE, "internal error")));
            }
        };
        var task = new FutureTask<>(work, true);
        watch.await(() -> {
            threads.remove(task);
            task.cancel(!canBeUnmounted());
            done.completeExceptionally(new StoreException(Kind.UNREACHABLE, "it did not answer in time"));
        });
        threads.execute(task);
        return done.whenComplete((_, _) -> watch.cancel());
    }

    private interface Call<T> {
        T run(Runnable onProgress) throws StoreException;
    }

    /** Limits a call's silence, and not its length. The slower it has been, the longer the network's buffers take to drain. */
    private final class Watch {
        private final long begunNanos = System.nanoTime();
        private volatile long busyMillis;
        private volatile boolean hasProgressed;
        private Loop.@Nullable Timer timer;

        void noteProgress() {
            busyMillis = elapsedMillis();
            hasProgressed = true;
        }

        void await(Runnable onTimeout) {
            long left = busyMillis
                    + Math.min(busyMillis, timeoutMillis)
                    + timeoutMillis / (hasProgressed ? 2 : 1)
                    - elapsedMillis();
            if (left > 0) {
                timer = loop.schedule(Math.min(left, timeoutMillis / 2), () -> await(onTimeout));
            } else {
                onTimeout.run();
            }
        }

        void cancel() {
            Optional.ofNullable(timer).ifPresent(Loop.Timer::cancel);
        }

        private long elapsedMillis() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNanos);
        }
    }
}
