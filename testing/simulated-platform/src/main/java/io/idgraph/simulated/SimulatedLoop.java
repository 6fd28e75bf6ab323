package io.idgraph.simulated;

import io.idgraph.platform.CpuUse;
import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The loop of one process. Every task takes a little time, so that a chain of tasks cannot stop the clock. */
final class SimulatedLoop implements Loop {

    private static final int ASIDE_MILLIS_MAX = 10;

    private static final double RUNNING_WHEN_SLOWED_MIN = 0.3;

    private final World world;
    private final Machine machine;
    private final double clockRate;
    private final RandomGenerator random;
    private final Queue<Runnable> ready = new ArrayDeque<>();

    /** They would keep a stopped process in memory until they are due. */
    private final Set<Timer> timers = new HashSet<>();

    private long clockOrigin;
    private boolean turnScheduled;
    private boolean paused;
    private boolean stopped;

    SimulatedLoop(World world, Machine machine, double clockRate) {
        this.world = world;
        this.machine = machine;
        this.clockRate = clockRate;
        this.clockOrigin = world.random().nextLong(1L << 50);
        this.random = new SplittableRandom(world.random().nextLong());
    }

    @Override
    public void execute(Runnable task) {
        if (!stopped) {
            ready.add(task);
            scheduleTurn();
        }
    }

    @Override
    public Timer schedule(long delayMillis, Runnable task) {
        ScheduledTask timer = new ScheduledTask(task);
        long delayNanos = (long) Math.ceil((double) (delayMillis * World.NANOS_PER_MILLI) / clockRate);
        timers.add(timer);
        world.at(world.nanos() + delayNanos, () -> {
            timers.remove(timer);
            if (timer.task != null) {
                execute(timer);
            }
        });
        return timer;
    }

    @Override
    public <T> CompletableFuture<T> aside(Supplier<T> work) {
        var result = new CompletableFuture<T>();
        schedule(random.nextInt(ASIDE_MILLIS_MAX), () -> result.complete(work.get()));
        return result;
    }

    @Override
    public long nanoTime() {
        return clockOrigin + (long) ((double) world.nanos() * clockRate);
    }

    @Override
    public long wallMillis() {
        return machine.wallMillis();
    }

    /** A machine that has been slowed passes for one that must wait for its core. */
    @Override
    public Supplier<CpuUse> cpuMeter() {
        return () -> {
            double share = (double) Machine.USUAL_TASK_MICROS / machine.taskMicros();
            if (share >= 1) {
                return CpuUse.UNKNOWN;
            }
            double running = Math.max(share, RUNNING_WHEN_SLOWED_MIN);
            return new CpuUse(running, 1 - running, machine.isCpuStolen() ? 1 - running : 0, share);
        };
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isPaused() {
        return paused;
    }

    void shareClockOf(SimulatedLoop other) {
        clockOrigin = other.clockOrigin;
    }

    void skipClock(long millis) {
        clockOrigin += millis * World.NANOS_PER_MILLI;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        scheduleTurn();
    }

    void stop() {
        stopped = true;
        ready.clear();
        timers.forEach(Timer::cancel);
        timers.clear();
    }

    private void scheduleTurn() {
        if (!turnScheduled && !paused && !ready.isEmpty()) {
            turnScheduled = true;
            world.at(world.nanos() + machine.taskMicros() * 1_000L + machine.takeSpentNanos(), this::takeTurn);
        }
    }

    private void takeTurn() {
        if (!paused && !ready.isEmpty()) {
            world.runOn(machine, ready.remove());
            machine.taskEnded();
        }
        turnScheduled = false;
        scheduleTurn();
    }

    private static final class ScheduledTask implements Timer, Runnable {
        private @Nullable Runnable task;

        ScheduledTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
