package io.idgraph.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** How a node's memory is divided between its JVM and its tables, which may fill four fifths of what is usable. */
public final class JvmMemory {
    /** With a heap that {@link HeapWatch} has shrunk. */
    private static final long LEAST_BYTES = 512 << 20;

    /** Compiled code, threads, buffers and the collector's own tables. */
    private static final long BESIDE_FIXED_HEAP_BYTES = 352 << 20;

    private JvmMemory() {}

    /** The largest fixed heap that costs the tables no room. */
    public static long heapBesideFullTables(long memoryBytes) {
        return memoryBytes / 5 - BESIDE_FIXED_HEAP_BYTES;
    }

    /** ZGC uses all of its heap between collections, and keeps it while it is busy. */
    static boolean hasFixedHeap() {
        return Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseZGC")
                .getValue());
    }

    /** Less than the memory, if the last fifth of that would not hold this JVM. */
    static long usableBytes(long memoryBytes) {
        long jvmBytes = hasFixedHeap() ? Runtime.getRuntime().maxMemory() + BESIDE_FIXED_HEAP_BYTES : LEAST_BYTES;
        return Math.clamp((memoryBytes - jvmBytes) / 4 * 5, memoryBytes / 2, memoryBytes);
    }
}
