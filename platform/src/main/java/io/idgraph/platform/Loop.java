package io.idgraph.platform;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The one thread on which all of a node's protocol code runs, with its clocks and randomness. Only {@link #execute}
 * and the clocks may be called from other threads. A task that throws stops the node.
 */
public interface Loop extends Executor {
    /** Runs the task after those already queued. Network input and timers get a turn between chained tasks. */
    @Override
    void execute(Runnable task);

    /** The same, but ahead of ordinary tasks if it can be. For the short steps that a lookup waits for. */
    default void executeFirst(Runnable task) {
        execute(task);
    }

    Timer schedule(long delayMillis, Runnable task);

    /** Never goes back, and keeps counting while the process is paused or the machine suspended. Means nothing on another node. */
    long nanoTime();

    /** Epoch milliseconds. May jump either way. */
    long wallMillis();

    /** The CPU time that the loop has used, or 0 where that is not measured. */
    default long cpuNanos() {
        return 0;
    }

    /** Each reading, which must be taken on the loop, is of the time since that meter's last. */
    default Supplier<CpuUse> cpuMeter() {
        return () -> CpuUse.UNKNOWN;
    }

    RandomGenerator random();

    default long millis() {
        return nanoTime() / 1_000_000;
    }

    /** Should the running task hold the loop for long, the metrics name this enum constant, or this object's class. */
    default void nameTaskAfter(Object work) {}

    /** Computes on another thread, from nothing that the loop changes meanwhile. The future completes on the loop. */
    default <T> CompletableFuture<T> aside(Supplier<T> work) {
        var result = new CompletableFuture<T>();
        Thread.ofPlatform().name("aside").daemon().start(() -> {
            try {
                T value = work.get();
                execute(() -> result.complete(value));
            } catch (RuntimeException bug) {
                execute(() -> {
                    throw bug;
                });
            }
        });
        return result;
    }

    /** Runs the task once a period, for as long as the loop lives. */
    default void every(long periodMillis, Runnable task) {
        schedule(periodMillis, () -> {
            every(periodMillis, task);
            nameTaskAfter(task);
            task.run();
        });
    }

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
