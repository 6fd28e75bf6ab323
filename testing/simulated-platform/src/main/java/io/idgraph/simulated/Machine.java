package io.idgraph.simulated;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A disk and clocks, and at most one process at a time. Faults may be injected from inside that process's tasks.
 *
 * <p>Each further loop of a node has one of these too, which shares the first one's clocks and suffers its faults.
 */
public final class Machine {
    public static final int USUAL_TASK_MICROS = 5;

    private static final long WALL_START_MILLIS = 1_767_225_600_000L;

    private final World world;
    private final String name;
    private final Drive drive;
    private final Machine first;
    private final List<Machine> further = new ArrayList<>();
    private long wallOffsetMillis;
    private double clockRate = 1;
    private final List<BooleanSupplier> afterTasks = new ArrayList<>();
    private int taskMicros = USUAL_TASK_MICROS;
    private boolean isCpuStolen;
    private long spentNanos;
    private boolean powered = true;
    private boolean seesStores = true;
    private @Nullable SimulatedLoop loop;
    private @Nullable Endpoint endpoint;

    Machine(World world, String name) {
        first = LoopIds.isFirst(name) ? this : world.machine(LoopIds.nodeOf(name));
        this.world = world;
        this.name = name;
        this.drive = new Drive(world);
    }

    /** The part of this machine on which a further loop runs. It is started after this one. */
    public Machine loop(int index) {
        while (further.size() < index) {
            further.add(world.addMachine(LoopIds.of(name, further.size() + 1)));
            drive.addDirectory(further.getLast().drive);
        }
        return index == 0 ? this : further.get(index - 1);
    }

    public String name() {
        return name;
    }

    /** What to pass to {@code Network.learn}. */
    public String address() {
        return name + ":7400";
    }

    public Drive drive() {
        return drive;
    }

    /** Starts a new process. Nothing of an earlier one's platform has any effect again. */
    public Platform start() {
        if (isRunning()) {
            throw new IllegalStateException(name + " is already running");
        }
        powered = true;
        var started = new SimulatedLoop(world, this, first.clockRate);
        if (first.loop != null) {
            started.shareClockOf(first.loop);
        }
        loop = started;
        endpoint = new Endpoint(world.network(), name, loop);
        return new Platform(
                loop,
                endpoint,
                new SimulatedDisk(drive, loop),
                url -> world.store(first.seesStores ? url : first.name + ":" + url)
                        .openOn(started));
    }

    public boolean isRunning() {
        return loop != null;
    }

    public boolean isPaused() {
        return loop != null && loop.isPaused();
    }

    /** Ends the process. Its unsynced writes stay in the page cache, and its peers see their connections break. */
    public void kill() {
        further.forEach(Machine::kill);
        if (isRunning()) {
            stopProcess();
            world.network().breakConnectionsTo(name);
        }
    }

    /** Ends any process without a word to its peers, and drops or tears whatever was not synced. */
    public void losePower() {
        further.forEach(Machine::losePower);
        stopProcess();
        powered = false;
        drive.losePower();
    }

    /** Freezes the process. Its clocks go on and its input queues up. */
    public void pause() {
        further.forEach(Machine::pause);
        if (loop != null) {
            loop.pause();
        }
    }

    public void resume() {
        further.forEach(Machine::resume);
        if (loop != null) {
            loop.resume();
        }
    }

    /** To the task that is running, it looks as if the process had stood still for this long. */
    public void skipMonotonicClock(long millis) {
        further.forEach(part -> part.skipMonotonicClock(millis));
        if (loop != null) {
            loop.skipClock(millis);
        }
    }

    /** While false, each URL that the machine opens is a place of its own, like a directory that is not mounted. */
    public void setSeesStores(boolean sees) {
        seesStores = sees;
    }

    public void jumpWallClock(long millis) {
        wallOffsetMillis += millis;
    }

    /** How fast the monotonic clock of later processes runs; 1 is true time. */
    public void setClockRate(double rate) {
        clockRate = rate;
    }

    /** How long each task on the loop takes. */
    public void setTaskMicros(int micros) {
        taskMicros = micros;
        isCpuStolen = false;
    }

    /** The same, with a cause that the machine's counters leave in no doubt. */
    public void stealCpu(int micros) {
        taskMicros = micros;
        isCpuStolen = true;
    }

    boolean isCpuStolen() {
        return first.isCpuStolen;
    }

    /** Delays the loop's next task, as if the present one took that much longer. */
    public void spendNanos(long nanos) {
        spentNanos += nanos;
    }

    long takeSpentNanos() {
        long nanos = spentNanos;
        spentNanos = 0;
        return nanos;
    }

    /** Runs the step after each of the loop's tasks, as another thread might, until it returns false. */
    public void afterEachTask(BooleanSupplier step) {
        afterTasks.add(step);
    }

    void taskEnded() {
        first.afterTasks.removeIf(step -> !step.getAsBoolean());
    }

    public int taskMicros() {
        return first.taskMicros;
    }

    public long wallMillis() {
        return WALL_START_MILLIS + world.millis() + first.wallOffsetMillis;
    }

    boolean isPowered() {
        return first.powered;
    }

    Machine first() {
        return first;
    }

    @Nullable
    Endpoint endpoint() {
        return endpoint;
    }

    private void stopProcess() {
        if (loop != null) {
            loop.stop();
        }
        loop = null;
        endpoint = null;
    }
}
