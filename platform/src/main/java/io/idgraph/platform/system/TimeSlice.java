package io.idgraph.platform.system;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks Linux for a short time slice. From 6.12 on, a thread that wakes with one takes the core at once from threads with longer
 * ones. It gets no more time in all, so this needs no privilege. The C library has no function for it.
 */
@SuppressWarnings("restricted")
public final class TimeSlice {
    /** By architecture. That of {@code sched_getattr} is the next. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

    private static final long ATTRIBUTES_BYTES = 48;
    private static final long NICE_AT = 16;
    private static final int NICE_STEPS = 10;
    private static final long RUNTIME_AT = 24;
    private static final long SHORTEST_NANOS = 100_000;

    private TimeSlice() {}

    /** For the calling thread. Returns false if the system declines. */
    public static boolean shorten() {
        return change(attributes -> attributes.set(JAVA_LONG, RUNTIME_AT, SHORTEST_NANOS));
    }

    /**
     * A waking thread still waits for the next tick, of up to 4 ms, if it has lately had more than its share of the core. This gives the
     * calling thread a larger share, which takes root or a raised {@code RLIMIT_NICE}. Returns false if the system declines.
     */
    public static boolean raisePriority() {
        return change(attributes -> attributes.set(JAVA_INT, NICE_AT, attributes.get(JAVA_INT, NICE_AT) - NICE_STEPS));
    }

    private static boolean change(Consumer<MemorySegment> edit) {
        Long set = SCHED_SETATTR.get(System.getProperty("os.arch"));
        if (set == null || !System.getProperty("os.name").equals("Linux")) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (syscall(set + 1, attributes, ATTRIBUTES_BYTES) != 0) {
                return false;
            }
            edit.accept(attributes);
            return syscall(set, attributes, 0) == 0;
        }
    }

    private static long syscall(long number, MemorySegment attributes, long sizeOrFlags) {
        Linker linker = Linker.nativeLinker();
        try {
            return (long) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("syscall"),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(number, 0L, attributes.address(), sizeOrFlags, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot make a system call", e);
        }
    }
}
