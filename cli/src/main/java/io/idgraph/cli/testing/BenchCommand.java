package io.idgraph.cli.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.testkit.bench.Bench;
import io.idgraph.testkit.bench.Plan;
import io.idgraph.testkit.field.ChurnBench;
import io.idgraph.testkit.field.ErasureBench;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.load.Driver;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = {
            "Measure a cluster's speed and cost, and check its answers.",
            "The last line is JSON: events a second and per server CPU-second, and latencies."
        })
public final class BenchCommand implements Callable<Integer> {
    private static final long EXACT_PEOPLE_MAX = 1_000_000;
    private static final long EXACT_EVENTS_MAX = 20_000_000;
    private static final int EXACT_SECONDS_MAX = 20;
    private static final List<String> BATCH_OPTIONS = List.of(
            "--partitions",
            "--at-least",
            "--members",
            "--check",
            "--pids",
            "--events",
            "--batch",
            "--probes",
            "--hot-key",
            "--warm",
            "--cap",
            "--rehearsals");
    private static final List<String> BACKFILL_OPTIONS =
            List.of("--people-per-partition", "--connections", "--by-person");

    @Mixin
    private TrafficOptions traffic = new TrafficOptions();

    @Mixin
    private FieldOptions field = new FieldOptions();

    @Option(names = "--partitions", paramLabel = "N", description = "Of each new tenant. Default: ${DEFAULT-VALUE}.")
    private int partitions = 1;

    @Option(names = "--any-node", description = "Send to a random node, not to one that holds the tenant.")
    private boolean anyNode;

    @Option(names = "--at-least", description = "Single lookups carry at_least and go to a random node.")
    private boolean atLeast;

    @Option(names = "--members", description = "Lookups ask for each profile's members.")
    private boolean members;

    @Option(
            names = "--check",
            paramLabel = "HOW",
            description =
                    "exact: every answer, against the model. sample: some links are read back. off. Default: exact"
                            + " if the run is small enough.")
    private Bench.@Nullable Check check;

    @Option(
            names = "--pids",
            paramLabel = "PID",
            split = ",",
            description =
                    "With --url or --dir: all the nodes' processes, if they run here, for CPU and memory figures.")
    private List<Long> pids = List.of();

    @Mixin
    private Target target = new Target();

    @Mixin
    private Terminal terminal = new Terminal();

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        if (traffic.isField()) {
            refuse(BATCH_OPTIONS, "is for --traffic steady or backfill, or --file");
            return field.run(traffic, anyNode, target, terminal);
        }
        refuse(command.mixins().getOrDefault("field", command).optionsMap().keySet(), "is for field traffic");
        boolean forgets = traffic.kind() == TrafficOptions.Kind.CHURN || traffic.kind() == TrafficOptions.Kind.ERASURES;
        return forgets && !traffic.isFile() ? runForgetting() : runBatches();
    }

    private int runForgetting() throws IOException {
        refuse(BATCH_OPTIONS, "is for --traffic steady or backfill, or --file");
        refuse(BACKFILL_OPTIONS, "is for traffic that has a backfill");
        boolean churns = traffic.kind() == TrafficOptions.Kind.CHURN;
        double rate = traffic.rateOr(churns ? 50_000 : 1_000);
        int seconds = traffic.secondsOr(120);
        TrafficOptions.require(rate > 0 && seconds > 0, "--rate and --seconds must be above 0");
        return target.run(terminal, (api, ownPids, directory) -> {
            Map<String, Object> figures = churns
                    ? new ChurnBench(
                                    api,
                                    ownPids.isEmpty() ? null : directory,
                                    traffic.population().seed())
                            .run(rate, seconds)
                    : new ErasureBench(api, traffic.population(), rate).run(seconds);
            terminal.say(new String(Json.bytes(figures), UTF_8));
            return Boolean.TRUE.equals(figures.get("correct"));
        });
    }

    private void refuse(Collection<String> options, String reason) {
        for (String option : options) {
            TrafficOptions.require(
                    !command.commandLine().getParseResult().hasMatchedOption(option), option + " " + reason);
        }
    }

    private int runBatches() throws IOException {
        int lanes = traffic.connectionsOr(traffic.isFile() ? 4 : 16);
        int peoplePerPartition = traffic.peoplePerPartition();
        TrafficOptions.require(partitions > 0, "--partitions must be positive");
        Bench.Check how = chosenCheck();
        Plan plan = traffic.plan();
        return target.run(terminal, (api, ownPids, _) -> {
            Bench.Report report = new Bench(api, plan, ownPids.isEmpty() ? pids : ownPids, terminal::remark)
                    .run(
                            new Driver.Settings(lanes, !anyNode, atLeast, members),
                            new Bench.Partitions(partitions, peoplePerPartition),
                            how);
            if (!report.violations().isEmpty()) {
                report.violations().toString().lines().forEach(terminal::remark);
            }
            terminal.say(new String(Json.bytes(report.figures()), UTF_8));
            return report.violations().isEmpty();
        });
    }

    private Bench.Check chosenCheck() {
        if (check == Bench.Check.SAMPLE && traffic.isFile()) {
            throw new IllegalArgumentException("the sample check needs generated traffic, whose people it knows");
        }
        if (check != null) {
            return check;
        }
        return traffic.suitsModel(EXACT_PEOPLE_MAX, EXACT_EVENTS_MAX, EXACT_SECONDS_MAX)
                ? Bench.Check.EXACT
                : Bench.Check.SAMPLE;
    }
}
