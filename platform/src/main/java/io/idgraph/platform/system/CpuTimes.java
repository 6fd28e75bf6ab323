package io.idgraph.platform.system;

import com.sun.management.OperatingSystemMXBean;
import io.idgraph.platform.CpuUse;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The system's counters of CPU time for one thread, its process and its machine.
 *
 * @param taskNanos how long the thread's tasks have taken, by the clock
 * @param queuedNanos how long the thread has waited for the kernel to give it a core
 * @param stolenTicks how long the whole machine has waited for its hypervisor, beside {@code workedTicks} of running
 */
record CpuTimes(
        long clockNanos,
        long taskNanos,
        long threadNanos,
        long queuedNanos,
        long processNanos,
        long workedTicks,
        long stolenTicks) {
    private static final Path THREAD_COUNTERS = Path.of("/proc/thread-self/schedstat");
    private static final Path MACHINE_COUNTERS = Path.of("/proc/stat");

    // Their columns.
    private static final int QUEUED = 1;
    private static final int IDLE = 3;
    private static final int IOWAIT = 4;
    private static final int STEAL = 7;

    static CpuTimes ofThisThread(long taskNanos) {
        long[] machine = firstLineOf(MACHINE_COUNTERS);
        return new CpuTimes(
                System.nanoTime(),
                taskNanos,
                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
                firstLineOf(THREAD_COUNTERS)[QUEUED],
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime(),
                Arrays.stream(machine, 0, STEAL).sum() - machine[IDLE] - machine[IOWAIT],
                machine[STEAL]);
    }

    CpuUse since(CpuTimes before, int cores) {
        double nanos = Math.max(1, clockNanos - before.clockNanos);
        double running = (threadNanos - before.threadNanos) / nanos;
        double queued = (queuedNanos - before.queuedNanos) / nanos;
        // Time that is stolen from a running thread is in none of its own counters. Nor does every host own up to it,
        // nor is a process that is stopped or swapped out queued, but tasks then take longer than those counters
        // explain.
        double stolen = Math.max(
                running * (stolenTicks - before.stolenTicks) / Math.max(1, workedTicks - before.workedTicks),
                (taskNanos - before.taskNanos) / nanos - running - queued);
        return new CpuUse(
                running,
                Math.min(1 - running, queued + stolen),
                Math.min(1 - running, stolen),
                (processNanos - before.processNanos) / nanos / cores);
    }

    /** Zeros on a system that has no such file, where no wait is seen. */
    private static long[] firstLineOf(Path file) {
        try (var lines = Files.lines(file)) {
            long[] numbers = lines.limit(1)
                    .flatMap(line ->
                            Arrays.stream(line.replace("cpu", "").strip().split(" +")))
                    .mapToLong(Long::parseLong)
                    .toArray();
            return Arrays.copyOf(numbers, STEAL + 1);
        } catch (IOException _) {
            return new long[STEAL + 1];
        }
    }
}
