package io.idgraph.platform.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The time since the machine booted. On Linux {@link System#nanoTime} stands still during a suspend, so a replica would
 * wake up believing that it had just heard from its leader.
 */
@SuppressWarnings("restricted")
final class BootClock {
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
    private static final int CLOCK_BOOTTIME = 7;
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(true));

    private static final ThreadLocal<Reading> READINGS = ThreadLocal.withInitial(Reading::new);

    private BootClock() {}

    static long nanos() {
        if (!IS_LINUX) {
            return System.nanoTime();
        }
        Reading reading = READINGS.get();
        if (read(reading.segment) != 0) {
            throw new IllegalStateException("this system has no CLOCK_BOOTTIME");
        }
        return reading.secondsAndNanos[0] * 1_000_000_000 + reading.secondsAndNanos[1];
    }

    private static int read(MemorySegment into) {
        try {
            return (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, into);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call clock_gettime", e);
        }
    }

    private static final class Reading {
        final long[] secondsAndNanos = new long[2];
        final MemorySegment segment = MemorySegment.ofArray(secondsAndNanos);
    }
}
