package io.idgraph.platform.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.idgraph.platform.Loop;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.SingleThreadEventExecutor;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;

/**
 * The protocol thread, which is also the Netty event loop of the peer sockets, so a message needs no hand-off.
 *
 * <p>Tasks wait in a queue of our own and run in short turns. Left to Netty, a chain of tasks would keep the sockets
 * waiting for up to a second, and a task that throws would only be logged.
 */
public final class SystemLoop implements Loop, AutoCloseable {
    private static final long TURN_NANOS = 1_000_000;
    private static final int EXIT_TASK_FAILED = 70;

    private final EventLoop eventLoop;
    private final Consumer<Throwable> onFailure;
    private final Queue<Runnable> ready = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> afterTurn = new ArrayDeque<>();
    private final AtomicBoolean turnDue = new AtomicBoolean();
    private final Runnable turn = this::takeTurn;
    private final RandomGenerator random = new SecureRandom();
    private final long startNanos = BootClock.nanos();
    private volatile boolean stopped;

    /** A loop that halts the process when a task throws, since the node's state can no longer be trusted. */
    public SystemLoop() {
        this(SystemLoop::halt);
    }

    /** @param onFailure told of the first task that throws, after which no task runs */
    public SystemLoop(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        this.eventLoop = new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory("protocol"), Transport.BEST.ioHandlers())
                .next();
    }

    /** For other sockets that should share this thread. */
    public EventLoop eventLoop() {
        return eventLoop;
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            ready.add(task);
            requestTurn();
        }
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
        Future<?> timer = eventLoop.schedule(() -> runNow(task), delayMillis, MILLISECONDS);
        return () -> timer.cancel(false);
    }

    @Override
    public long nanoTime() {
        return BootClock.nanos() - startNanos;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    /** The CPU time that the loop's thread has used. Any thread may ask. */
    @Override
    public long cpuNanos() {
        long thread = ((SingleThreadEventExecutor) eventLoop).threadProperties().id();
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread);
    }

    /** Unpredictable, because hash keys and API keys are drawn from it. */
    @Override
    public RandomGenerator random() {
        return random;
    }

    /** Drops waiting tasks, closes the sockets and ends the thread. Not to be called from the loop. */
    @Override
    public void close() {
        stopped = true;
        eventLoop.parent().shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    }

    /** Runs the task once the tasks of this turn are done. From the loop only. */
    void afterTurn(Runnable task) {
        afterTurn.add(task);
        requestTurn();
    }

    /** Runs protocol code from a Netty callback. */
    void runNow(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException | Error failure) {
            stopped = true;
            onFailure.accept(failure);
        }
    }

    private void requestTurn() {
        if (turnDue.compareAndSet(false, true)) {
            try {
                eventLoop.execute(turn);
            } catch (RejectedExecutionException closed) {
                ready.clear();
            }
        }
    }

    private void takeTurn() {
        long start = System.nanoTime();
        Runnable task;
        while (System.nanoTime() - start < TURN_NANOS && (task = ready.poll()) != null) {
            runNow(task);
        }
        while ((task = afterTurn.poll()) != null) {
            runNow(task);
        }
        turnDue.set(false);
        if (!stopped && !ready.isEmpty() && turnDue.compareAndSet(false, true)) {
            // Netty polls the sockets before it next looks at its timers.
            eventLoop.schedule(turn, 0, MILLISECONDS);
        }
    }

    private static void halt(Throwable failure) {
        try {
            LoggerFactory.getLogger(SystemLoop.class).error("Stopping: a task on the protocol thread failed", failure);
        } finally {
            Runtime.getRuntime().halt(EXIT_TASK_FAILED);
        }
    }
}
