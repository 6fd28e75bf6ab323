package io.idgraph.cli.local;

import io.idgraph.server.JvmMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Chooses a node's collector, and sizes its heap. journal/collector.md has the measurements. */
final class NodeHeap {
    static final String SERIAL = "-XX:+UseSerialGC";
    static final String ZGC = "-XX:+UseZGC";

    /** Below this the tables leave ZGC too small a heap. A machine that is sold with 8 GiB shows a little less. */
    private static final long ZGC_FROM_MEBIBYTES = 7 << 10;

    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");
    private static final Pattern SIZE = Pattern.compile("-Xm[xsn].*|-XX:\\w*(Heap|New)Size=.*");

    private NodeHeap() {}

    /** The overrides follow these, and the JVM refuses to start with two collectors. */
    static List<String> options(long memoryMebibytes, List<String> overrides) {
        boolean isChosen = overrides.stream().anyMatch(COLLECTOR.asMatchPredicate());
        // ZGC fills whatever heap it is given, so one that was raised for large profiles would cost the tables room.
        boolean isSized = overrides.stream().anyMatch(SIZE.asMatchPredicate());
        if (overrides.contains(ZGC) || (!isChosen && !isSized && memoryMebibytes >= ZGC_FROM_MEBIBYTES)) {
            long heap = JvmMemory.heapBesideFullTables(memoryMebibytes << 20) >> 20;
            return List.of(ZGC, "-Xms128m", "-Xmx" + Math.clamp(heap, 1024, 2048) + "m");
        }
        // Left alone, the JVM sizes its heap by the machine's memory, and never shrinks it below that first size.
        long mebibytes = Math.clamp(memoryMebibytes, 1024, 8192);
        List<String> options = new ArrayList<>(List.of(
                "-Xmx1g", "-XX:MaxRAM=" + mebibytes + "m", "-XX:MaxNewSize=" + Math.min(256, mebibytes / 16) + "m"));
        // The young generation has its full size from the start, so that a wide tenant's epochs die in it.
        options.addAll(List.of("-XX:InitialRAMPercentage=12.5", "-XX:NewRatio=1"));
        // What outlives two collections mostly lives for minutes, and would be copied in fifteen.
        options.add("-XX:MaxTenuringThreshold=2");
        // A full collection gives the garbage's room back at once, so that one is enough to stay within --memory.
        options.addAll(List.of("-XX:-ShrinkHeapInSteps", "-XX:MinHeapFreeRatio=10", "-XX:MaxHeapFreeRatio=15"));
        if (!isChosen) {
            options.add(SERIAL);
        }
        return options;
    }
}
