package io.idgraph.platform.system;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs disk calls that may block for long, each on a thread of its own so that none waits for another. */
final class DiskThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskThreads.class);

    private final Loop loop;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("disk-", 0).daemon().factory());

    private long runs;

    DiskThreads(Loop loop) {
        this.loop = loop;
    }

    /** For work that ends in a sync. The future completes on the loop. */
    CompletableFuture<Void> run(Work work) {
        runs++;
        CompletableFuture<Void> done = new CompletableFuture<>();
        start(work, done, () -> done.complete(null));
        return done;
    }

    <T> CompletableFuture<T> call(Disk.Blocking<T> calls) {
        CompletableFuture<T> done = new CompletableFuture<>();
        AtomicReference<T> result = new AtomicReference<>();
        start(() -> result.set(calls.call()), done, () -> done.complete(result.get()));
        return done;
    }

    private void start(Work work, CompletableFuture<?> done, Runnable complete) {
        threads.execute(() -> {
            try {
                work.run();
                loop.execute(complete);
            } catch (IOException failure) {
                loop.execute(() -> done.completeExceptionally(failure));
            } catch (RuntimeException bug) {
                loop.execute(() -> {
                    throw bug;
                });
            }
        });
    }

    long runs() {
        return runs;
    }

    void closeLater(Closeable file) {
        threads.execute(() -> {
            try {
                file.close();
            } catch (IOException failure) {
                LOG.warn("Could not close a data file", failure);
            }
        });
    }

    @Override
    public void close() {
        threads.close();
    }

    interface Work {
        void run() throws IOException;
    }
}
