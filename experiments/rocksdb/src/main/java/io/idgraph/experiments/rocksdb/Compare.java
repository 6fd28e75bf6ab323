package io.idgraph.experiments.rocksdb;

import com.sun.management.OperatingSystemMXBean;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.table.Keys;
import io.idgraph.server.intake.EventParser;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Traffic;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a backfill and then live traffic for one tenant through an engine, and prints the cost of each. */
final class Compare {
    private static final int BATCH_EVENTS = 1000;
    private static final int BATCHES_AT_ONCE = 20;
    private static final int LIVE_BATCHES = 4000;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    public static void main(String[] args) throws Exception {
        Population population = new Population(1, "t", 1, Long.parseLong(args[1]) / 5);
        Keys keys = new Keys(1);
        try (Engine engine = switch (args[0]) {
            case "packed" -> new PackedEngine(keys);
            case "spread" -> new SpreadEngine(keys, Integer.parseInt(args[2]));
            case "rocksdb", "rocksdb-direct" ->
                new RocksEngine(
                        keys, Path.of(System.getProperty("data")), Long.parseLong(args[2]), args[0].endsWith("direct"));
            default -> throw new IllegalArgumentException("the engines are packed, spread, rocksdb and rocksdb-direct");
        }) {
            Traffic backfill = new Backfill(population, BATCH_EVENTS);
            run("backfill", engine, backfill, backfill.size());
            for (int round = 0; round < 2; round++) {
                run("live", engine, new LiveTraffic(population, BATCH_EVENTS, round, 0), LIVE_BATCHES);
            }
            engine.finish();
        }
    }

    /** Process CPU includes compaction, garbage collection and compiling, but not the making and parsing of traffic. */
    private static void run(String name, Engine engine, Traffic traffic, long batchCount) throws Exception {
        long cpu = -SYSTEM.getProcessCpuTime();
        long ownCpu = 0;
        long wall = 0;
        long events = 0;
        for (long first = 0; first < batchCount; first += BATCHES_AT_ONCE) {
            cpu += threadNanos();
            List<EventBatch> batches = batches(traffic, first, Math.min(batchCount, first + BATCHES_AT_ONCE));
            cpu -= threadNanos();
            events += batches.stream().mapToInt(EventBatch::count).sum();
            wall -= System.nanoTime();
            ownCpu -= threadNanos();
            engine.apply(batches);
            ownCpu += threadNanos();
            wall += System.nanoTime();
        }
        engine.settle();
        cpu += SYSTEM.getProcessCpuTime();
        System.out.printf(
                "%s: %,d events; ns each: %,d of thread CPU, %,d of process CPU, %,d elapsed; %s; %s%n",
                name,
                events,
                ownCpu / events,
                cpu / events,
                wall / events,
                engine.home().counts(),
                resident());
        engine.report(events);
    }

    private static List<EventBatch> batches(Traffic traffic, long first, long end) {
        List<EventBatch> batches = new ArrayList<>();
        for (long number = first; number < end; number++) {
            byte[] json = traffic.batch(number).events();
            batches.add(new EventParser(json, json.length, Policy.DEFAULT.spelling(), System.currentTimeMillis())
                    .nativeEvents(false)
                    .batch());
        }
        return batches;
    }

    static long threadNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    private static String resident() throws Exception {
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith("VmRSS"))
                .findFirst()
                .orElseThrow()
                .replaceAll("\\s+", " ");
    }
}
