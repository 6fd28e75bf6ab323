package io.idgraph.testkit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that work together, and whose first failure is everybody's. */
public final class Workers {
    /** One thread's work. */
    public interface Task {
        void run() throws IOException;
    }

    /** Work on one item of many. */
    public interface ItemTask<T> {
        void run(T item) throws IOException;
    }

    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    /** Works through the items in order, on up to {@code parallelism} threads. */
    public static <T> void forEach(List<T> items, int parallelism, ItemTask<T> task) throws IOException {
        Queue<T> left = new ConcurrentLinkedQueue<>(items);
        var workers = new Workers();
        for (int i = 0; i < Math.min(parallelism, items.size()); i++) {
            workers.start(() -> {
                for (T item = left.poll(); item != null && !workers.hasFailed(); item = left.poll()) {
                    task.run(item);
                }
            });
        }
        workers.join();
    }

    public void start(Task task) {
        threads.add(Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
        }));
    }

    public boolean hasFailed() {
        return failure.get() != null;
    }

    /** Waits for all tasks, then throws the first failure among them. */
    public void join() throws IOException {
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        Throwable first = failure.get();
        if (first != null) {
            throw new IOException(first instanceof IOException ? first.getMessage() : first.toString(), first);
        }
    }
}
