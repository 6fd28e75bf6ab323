package io.idgraph.platform.system;

import java.util.function.LongSupplier;

/**
 * How much of its time the loop has lately been at work. Its CPU time leaves out waits for a core and for the collector,
 * and its tasks' time leaves out the sockets, so the larger counts. Any thread may ask.
 */
final class BusyShare {
    private static final long PERIOD_NANOS = 500_000_000;

    private record Reading(long atNanos, long cpuNanos, long taskNanos, double share) {}

    private final LongSupplier cpuNanos;
    private final LongSupplier taskNanos;
    private volatile Reading last = new Reading(System.nanoTime(), 0, 0, 0);

    BusyShare(LongSupplier cpuNanos, LongSupplier taskNanos) {
        this.cpuNanos = cpuNanos;
        this.taskNanos = taskNanos;
    }

    double get() {
        Reading before = last;
        long now = System.nanoTime();
        if (now - before.atNanos >= PERIOD_NANOS) {
            long cpu = cpuNanos.getAsLong();
            long tasks = taskNanos.getAsLong();
            double busyNanos = (double) Math.max(cpu - before.cpuNanos, tasks - before.taskNanos);
            last = new Reading(now, cpu, tasks, busyNanos / (now - before.atNanos));
        }
        return last.share;
    }
}
