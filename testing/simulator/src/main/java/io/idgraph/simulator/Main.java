package io.idgraph.simulator;

import io.idgraph.simulator.Simulation.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The simulator's command line. */
@Command(
        name = "simulate",
        description = "Runs whole clusters under seeded faults, and checks every promise.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT)
public final class Main {
    @Option(names = "--threads", scope = CommandLine.ScopeType.INHERIT, description = "Seeds to run at once.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--drills",
            scope = CommandLine.ScopeType.INHERIT,
            description = "Run operators' drills, with growth and restores, instead of storms of faults.")
    private boolean drills;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }

    @Command(description = "Runs many seeds, and names those that fail.")
    int seeds(
            @Parameters(paramLabel = "COUNT", description = "How many seeds to run.") long count,
            @Option(names = "--from", defaultValue = "1", description = "The first seed.") long from,
            @Option(names = "--stop-after", defaultValue = "20", description = "Failures to stop at.") int failures,
            @Option(names = "--counts", description = "Also print how often each fault and step came up.")
                    boolean counts) {
        var sweep = new Sweep(System.out, kind(), from, count, failures);
        boolean passed = sweep.run(threads);
        if (counts) {
            sweep.printCounts();
        }
        return passed ? 0 : 1;
    }

    @Command(description = "Plants bugs in the checkout's code, one at a time, and finds a seed that catches each.")
    int planted(
            @Parameters(paramLabel = "BUG", arity = "0..*", description = "Which bugs; by default all.") @Nullable
                    List<String> names,
            @Option(names = "--seeds", defaultValue = "3000", description = "Most seeds for each.") long seeds)
            throws IOException {
        List<PlantedBug> bugs = PlantedBug.readAll(Path.of("")).stream()
                .filter(bug -> names == null || names.contains(bug.name()))
                .toList();
        int caught = 0;
        for (PlantedBug bug : bugs) {
            String finding = new BugHunt(seeds, threads).find(bug);
            System.out.printf(
                    "%s: %s%n    %s%n", bug.name(), bug.description(), finding == null ? "NOT CAUGHT" : finding);
            caught += finding == null ? 0 : 1;
        }
        System.out.println(caught + " of " + bugs.size() + " planted bugs were caught");
        return caught > 0 && caught == bugs.size() ? 0 : 1;
    }

    @Command(description = "Runs one seed, and prints its faults, calls and log lines.")
    int replay(@Parameters(paramLabel = "SEED") long seed) {
        return conclude(kind().run(seed, System.out::println));
    }

    @Command(
            description =
                    "Forms a large cluster, fills it with tenants, and cuts its power. The defaults need 35 GB of heap.")
    int large(
            @Option(names = "--nodes", paramLabel = "N", defaultValue = "1000", description = "At least 4.") int nodes,
            @Option(names = "--tenants", paramLabel = "N", defaultValue = "100000", description = "How many to make.")
                    int tenants,
            @Option(names = "--seed", paramLabel = "SEED", defaultValue = "1", description = "The run's seed.")
                    long seed) {
        long began = System.nanoTime();
        Report report = Simulation.large(
                seed,
                nodes,
                tenants,
                line -> System.out.printf("%4d s  %s%n", (System.nanoTime() - began) / 1_000_000_000, line));
        report.counts().forEach((what, count) -> System.out.printf("%,12d  %s%n", count, what));
        return conclude(report);
    }

    private static int conclude(Report report) {
        Throwable failure = report.failure();
        if (failure != null) {
            failure.printStackTrace(System.out);
        }
        System.out.printf(
                "seed %d %s, trace hash %016x%n",
                report.seed(), failure == null ? "passed" : "FAILED", report.traceHash());
        return failure == null ? 0 : 1;
    }

    private Simulation.Kind kind() {
        return drills ? Simulation::drill : Simulation::run;
    }
}
