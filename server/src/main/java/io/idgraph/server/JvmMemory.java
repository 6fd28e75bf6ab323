package io.idgraph.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;

/** How a node's memory is divided between its JVM and its tables, which may fill four fifths of what is usable. */
public final class JvmMemory {
    /** With a heap that {@link HeapWatch} has shrunk. */
    private static final long LEAST_BYTES = 512 << 20;

    /** Compiled code, threads, buffers and the collector's own tables. */
    private static final long BESIDE_FIXED_HEAP_BYTES = 352 << 20;

    private static final AtomicBoolean IS_GROWN = new AtomicBoolean();

    private JvmMemory() {}

    /** The largest fixed heap that costs the tables no room. */
    public static long heapBesideFullTables(long memoryBytes) {
        return memoryBytes / 5 - BESIDE_FIXED_HEAP_BYTES;
    }

    /** ZGC uses all of its heap between collections, and keeps it while it is busy. The parallel collector is told to. */
    static boolean hasFixedHeap() {
        return is("UseZGC", true) || (is("UseParallelGC", true) && is("UseAdaptiveSizePolicy", false));
    }

    /**
     * A heap that grows does so inside a pause, and its page faults can make that long enough for an election. So one whose
     * options ask for it is grown to its maximum now. A warm-up's nodes must not stop the real one for that again.
     */
    static void growHeap() {
        if (keepsLargestHeap() && !IS_GROWN.getAndSet(true)) {
            System.gc();
        }
    }

    /** Gives back all that the heap can spare, now and after each later full collection. */
    static void shrinkHeap() {
        if (keepsLargestHeap()) {
            vm().setVMOption("MinHeapFreeRatio", "25");
            vm().setVMOption("MaxHeapFreeRatio", "30");
        }
        System.gc();
    }

    /** Less than the memory, if the last fifth of that would not hold this JVM. */
    static long usableBytes(long memoryBytes) {
        long jvmBytes = hasFixedHeap() ? Runtime.getRuntime().maxMemory() + BESIDE_FIXED_HEAP_BYTES : LEAST_BYTES;
        return Math.clamp((memoryBytes - jvmBytes) / 4 * 5, memoryBytes / 2, memoryBytes);
    }

    private static boolean keepsLargestHeap() {
        return is("MaxHeapFreeRatio", 100);
    }

    private static boolean is(String option, Object value) {
        return vm().getVMOption(option).getValue().equals(value.toString());
    }

    private static HotSpotDiagnosticMXBean vm() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    }
}
