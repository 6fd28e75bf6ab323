package io.idgraph.platform.system;

import io.idgraph.platform.Loop;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

    /** The future completes on the loop. */
    CompletableFuture<Void> run(Work work) {
        runs++;
        CompletableFuture<Void> done = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                work.run();
                loop.execute(() -> done.complete(null));
            } catch (IOException failure) {
                loop.execute(() -> done.completeExceptionally(failure));
            }
        });
        return done;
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
