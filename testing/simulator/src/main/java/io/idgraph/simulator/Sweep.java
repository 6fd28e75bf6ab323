package io.idgraph.simulator;

import io.idgraph.simulator.Simulation.Report;
import java.io.PrintStream;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and prints a line for each that fails. */
final class Sweep {
    private static final int LINE_CHARACTERS_MAX = 400;

    private final PrintStream out;
    private final Simulation.Kind kind;
    private final long endSeed;
    private final int failuresMax;
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private long nextSeed;
    private long passed;
    private int failed;

    Sweep(PrintStream out, Simulation.Kind kind, long firstSeed, long seeds, int failuresMax) {
        this.out = out;
        this.kind = kind;
        this.nextSeed = firstSeed;
        this.endSeed = firstSeed + seeds;
        this.failuresMax = failuresMax;
    }

    /** Returns whether every seed passed. */
    boolean run(int threads) {
        long start = System.nanoTime();
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            List<CompletableFuture<Void>> workers = Stream.generate(() -> CompletableFuture.runAsync(this::work, pool))
                    .limit(threads)
                    .toList();
            workers.forEach(CompletableFuture::join);
        }
        out.printf("%,d seeds passed and %,d failed in %.0f s%n", passed, failed, (System.nanoTime() - start) / 1e9);
        return failed == 0;
    }

    void printCounts() {
        counts.forEach((what, times) -> out.printf("%,14d  %s%n", times, what));
    }

    private void work() {
        for (long seed = takeSeed(); seed < endSeed; seed = takeSeed()) {
            add(kind.run(seed, null));
        }
    }

    private synchronized long takeSeed() {
        return failed < failuresMax ? nextSeed++ : endSeed;
    }

    private synchronized void add(Report report) {
        report.counts().forEach((what, times) -> counts.merge(what, times, Long::sum));
        Throwable failure = report.failure();
        if (failure != null) {
            failed++;
            String line = (failure instanceof AssertionError
                            ? String.valueOf(failure.getMessage())
                            : failure.toString())
                    .replace('\n', ' ');
            out.println(
                    "seed " + report.seed() + ": " + line.substring(0, Math.min(line.length(), LINE_CHARACTERS_MAX)));
        } else {
            passed++;
        }
    }
}
