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

    private BootClock() {}

    static long nanos() {
        if (!IS_LINUX) {
            return System.nanoTime();
        }
        long[] secondsAndNanos = new long[2];
        if (read(secondsAndNanos) != 0) {
            throw new IllegalStateException("this system has no CLOCK_BOOTTIME");
        }
        return secondsAndNanos[0] * 1_000_000_000 + secondsAndNanos[1];
    }

    private static int read(long[] into) {
        try {
            return (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(into));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call clock_gettime", e);
        }
    }
}
