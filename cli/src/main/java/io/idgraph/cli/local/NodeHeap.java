package io.idgraph.cli.local;

import io.idgraph.server.JvmMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Chooses a node's collector, and sizes its heap. journal/collector.md has the measurements. */
final class NodeHeap {
    static final String SERIAL = "-XX:+UseSerialGC";
    static final String ZGC = "-XX:+UseZGC";

    /** Only the serial collector can give a heap back, so the others are for nodes that have this much to spare. */
    private static final long FIXED_HEAP_MEBIBYTES = 2048;

    /** About five seconds of a busy core's garbage. */
    private static final long FIXED_MEBIBYTES_PER_CORE = 768;

    /** From here on, pauses that all cores share are short enough, and ZGC would take a quarter more CPU. */
    private static final int PARALLEL_CORES_MIN = 4;

    /** Enough that a full collection is rare. */
    private static final long ROOMY_OLD_MEBIBYTES = 512;

    private static final long YOUNG_MEBIBYTES_MAX = 1024;

    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");
    private static final Pattern SIZE = Pattern.compile("-Xm[xsn].*|-XX:\\w*(Heap|New)Size=.*");

    private NodeHeap() {}

    /** The overrides follow these, and the JVM refuses to start with two collectors. */
    static List<String> options(long memoryMebibytes, int cores, List<String> overrides) {
        boolean isChosen = overrides.stream().anyMatch(COLLECTOR.asMatchPredicate());
        // ZGC fills whatever heap it is given, so one that was raised for large profiles would cost the tables room.
        boolean isSized = overrides.stream().anyMatch(SIZE.asMatchPredicate());
        long spare = JvmMemory.heapBesideFullTables(memoryMebibytes << 20) >> 20;
        if (overrides.contains(ZGC) || (!isChosen && !isSized && spare >= FIXED_HEAP_MEBIBYTES)) {
            long heap = Math.clamp(spare, 1024, Math.max(FIXED_HEAP_MEBIBYTES, cores * FIXED_MEBIBYTES_PER_CORE));
            return isChosen || cores < PARALLEL_CORES_MIN
                    ? List.of(ZGC, "-Xms128m", "-Xmx" + heap + "m")
                    : parallel(heap, cores);
        }
        boolean isRoomy = !isSized && spare >= 2 * ROOMY_OLD_MEBIBYTES;
        List<String> options = new ArrayList<>(isRoomy ? roomy(spare) : tight(memoryMebibytes));
        // A full collection gives the garbage's room back at once, so that one is enough to stay within --memory.
        options.add("-XX:-ShrinkHeapInSteps");
        if (!isChosen) {
            options.add(SERIAL);
        }
        return options;
    }

    private static List<String> parallel(long mebibytes, int cores) {
        long old = Math.max(2 * ROOMY_OLD_MEBIBYTES, mebibytes / 3);
        return generations(
                mebibytes - old,
                old,
                mebibytes,
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=" + cores,
                "-XX:-UseAdaptiveSizePolicy");
    }

    /** A pause takes about as long whatever the young generation's size, so a large one makes pauses rare. */
    private static List<String> roomy(long spareMebibytes) {
        long young = Math.min(spareMebibytes - ROOMY_OLD_MEBIBYTES, YOUNG_MEBIBYTES_MAX);
        // Large profiles may take half of this, which must leave the old generation room for all else.
        long most = 2 * young + ROOMY_OLD_MEBIBYTES;
        // With these the heap takes all of that, until the tables need it. See JvmMemory.
        return generations(young, ROOMY_OLD_MEBIBYTES, most, "-XX:MinHeapFreeRatio=99", "-XX:MaxHeapFreeRatio=100");
    }

    private static List<String> generations(long young, long old, long most, String... others) {
        List<String> options = new ArrayList<>(List.of(
                "-Xmn" + young + "m",
                "-Xms" + (young + old) + "m",
                "-Xmx" + most + "m",
                // A flood has about 50 MB in flight, and what does not fit is promoted.
                "-XX:SurvivorRatio=8",
                "-XX:TargetSurvivorRatio=90",
                // What outlives one collection is mostly cached log, which outlives the next four too.
                "-XX:MaxTenuringThreshold=1",
                // Otherwise pauses include the page faults of each part of the heap that is first copied into.
                "-XX:+AlwaysPreTouch"));
        options.addAll(List.of(others));
        return options;
    }

    /** Left alone, the JVM sizes its heap by the machine's memory, and never shrinks it below that first size. */
    private static List<String> tight(long memoryMebibytes) {
        long mebibytes = Math.clamp(memoryMebibytes, 1024, 8192);
        return List.of(
                "-Xmx1g",
                "-XX:MaxRAM=" + mebibytes + "m",
                // The young generation has its full size from the start, so that a wide tenant's epochs die in it.
                "-XX:MaxNewSize=" + Math.min(256, mebibytes / 16) + "m",
                "-XX:InitialRAMPercentage=12.5",
                "-XX:NewRatio=1",
                // What outlives two collections mostly lives for minutes, and would be copied in fifteen.
                "-XX:MaxTenuringThreshold=2",
                "-XX:MinHeapFreeRatio=10",
                "-XX:MaxHeapFreeRatio=15");
    }
}
