package io.idgraph.simulator.run;

import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import org.slf4j.helpers.MessageFormatter;

/** Watches one run: writes its trace, counts what happened in it, and keeps the first thing that went wrong. */
public final class Observer {
    private final World world;
    private final @Nullable Consumer<String> trace;
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private final Set<String> troubledDisks = new HashSet<>();
    private @Nullable AssertionError failure;

    public Observer(World world, @Nullable Consumer<String> trace) {
        this.world = world;
        this.trace = trace;
    }

    /** Runs the task with this thread's logging sent here. */
    public void observe(Runnable task) {
        ScopedValue.where(NodeLogs.OBSERVER, this).run(task);
    }

    public void trace(Supplier<String> line) {
        if (trace != null) {
            trace.accept("%10.3f %s".formatted(world.nanos() / 1e6, line.get()));
        }
    }

    public void count(String what, long times) {
        counts.merge(what, times, Long::sum);
    }

    public SortedMap<String, Long> counts() {
        return counts;
    }

    /** For code inside a future's callback, where a throw would be lost. */
    public void fail(String message, @Nullable Throwable cause) {
        if (failure == null) {
            AssertionError first = new AssertionError(message, cause);
            failure = first;
            world.schedule(0, () -> {
                throw first;
            });
        }
    }

    /** From now on this node may complain of its disk, and stop because of it. */
    public void excuseDiskOf(String node) {
        troubledDisks.add(node);
    }

    public boolean isExcused(String node, @Nullable Throwable thrown) {
        Throwable root = thrown;
        while (root != null && !(root instanceof IOException) && root.getCause() != null) {
            root = root.getCause();
        }
        return troubledDisks.contains(node) && (root == null || root instanceof IOException);
    }

    void logged(boolean ours, Level level, String pattern, Object[] arguments, @Nullable Throwable thrown) {
        Machine machine = world.currentMachine();
        if (machine == null || !machine.isRunning()) {
            return;
        }
        Supplier<String> line = () -> MessageFormatter.basicArrayFormat(pattern, arguments);
        trace(() -> machine.name() + " " + level + " " + line.get() + (thrown == null ? "" : ": " + thrown));
        if (ours) {
            count("logged: " + pattern, 1);
        }
        if (level == Level.ERROR && (ours || thrown != null) && !isExcused(machine.name(), thrown)) {
            fail("a node logged an error: " + line.get(), thrown);
        }
    }
}
