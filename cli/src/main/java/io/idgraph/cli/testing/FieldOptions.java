package io.idgraph.cli.testing;

import static io.idgraph.cli.testing.TrafficOptions.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.platform.system.TimeSlice;
import io.idgraph.testkit.field.FieldBench;
import io.idgraph.testkit.field.FieldFigures;
import io.idgraph.testkit.field.FieldLoad;
import io.idgraph.testkit.field.Tally;
import io.idgraph.testkit.field.WaitLog;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that only field traffic has, and the running of it. */
final class FieldOptions {
    private static final double DEFAULT_RATE = 50_000;
    private static final int DEFAULT_SECONDS = 30;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "What one request holds. mixed (the default): 50 ms of all tenants' events. tenant: 50 ms of"
                    + " one tenant's. event: one event.")
    private FieldLoad.Shape shape = FieldLoad.Shape.MIXED;

    @Option(
            names = "--mix",
            paramLabel = "MIX",
            description =
                    "plain (the default): links of cookies and logins. varied: also emails, national phone numbers,"
                            + " unlinks, holds, one very busy cookie, and long visits. real: visits of uneven"
                            + " length, lone cookies, and emails and phones as people type them. Give the backfill the same.")
    private FieldTraffic.Mix mix = FieldTraffic.Mix.PLAIN;

    @Option(
            names = "--lookup-rate",
            paramLabel = "N",
            description = "Single lookups a second, from all drivers. Default: 2 for every 15 events.")
    private @Nullable Double lookupRate;

    @Option(names = "--default-lookups", description = "Lookups go without at_least.")
    private boolean defaultLookups;

    @Option(names = "--java-client", description = "Lookups go through the Java client, and may share requests.")
    private boolean javaClient;

    @Option(
            names = "--spread",
            paramLabel = "N",
            description = "How many of the largest tenants are on several shards. Default: ${DEFAULT-VALUE}.")
    private int spread = 24;

    @Option(
            names = "--warm-up",
            paramLabel = "S",
            description = "Seconds of traffic before the timed ones. Default: ${DEFAULT-VALUE}.")
    private int warmUpSeconds = 20;

    @Option(names = "--start", paramLabel = "TIME", description = "When all drivers begin, in Unix seconds.")
    private @Nullable Long start;

    @Option(names = "--save", paramLabel = "FILE", description = "Write this driver's counts and histograms.")
    private @Nullable Path saveTo;

    @Option(
            names = "--waits",
            paramLabel = "FILE",
            description = "List every lookup and write in a CSV file, with when it began and how long it took.")
    private @Nullable Path waitsTo;

    @Option(
            names = "--timeout",
            paramLabel = "MS",
            description = "Writes carry this timeout, and a node that is silent for longer is avoided.")
    private @Nullable Integer timeoutMillis;

    @Option(
            names = "--merge",
            arity = "1..*",
            paramLabel = "FILE",
            description = "Only print the figures of a run, from the files that its drivers saved.")
    private List<Path> toMerge = List.of();

    @Option(
            names = "--dump",
            paramLabel = "FILE",
            description = "Only write what this driver would send, in the format of --file.")
    private @Nullable Path dumpTo;

    int run(TrafficOptions traffic, boolean anyNode, Target target, Terminal terminal) throws IOException {
        if (!toMerge.isEmpty()) {
            return merge(terminal);
        }
        FieldLoad load = load(traffic, anyNode);
        Population population = traffic.population();
        if (dumpTo != null) {
            dump(population, load, traffic.round(), dumpTo);
            return Exit.OK;
        }
        boolean timed = load.schedule().timed().isPositive();
        require(
                !timed || load.schedule().drivers() == 1 || (start != null && traffic.round() > 0),
                "several drivers need one --start, and a --round after a backfill with --seconds 0");
        return target.run(terminal, (api, _, _) -> {
            var bench = new FieldBench(api, population, mix, terminal::remark);
            // Its waits for a core, behind the threads that make events, would count as the cluster's.
            bench.setUpLookupThreadsWith(() -> {
                TimeSlice.shorten();
                TimeSlice.raisePriority();
            });
            if (traffic.round() == 0) {
                bench.backfill(spread, load.schedule().driver(), load.schedule().drivers());
            }
            if (!timed) {
                return true;
            }
            var violations = new Violations();
            Tally tally;
            try (Writer csv = waitsTo == null ? null : Files.newBufferedWriter(waitsTo)) {
                tally = bench.run(load, traffic.round(), violations, csv == null ? WaitLog.NONE : WaitLog.to(csv));
            }
            if (!violations.isEmpty()) {
                violations.toString().lines().forEach(terminal::remark);
            }
            if (saveTo != null) {
                Files.write(saveTo, tally.toJson());
            }
            return report(new FieldFigures(tally), terminal);
        });
    }

    private FieldLoad load(TrafficOptions traffic, boolean anyNode) {
        double events = traffic.rateOr(DEFAULT_RATE);
        double lookups = lookupRate != null ? lookupRate : events * FieldTraffic.LOOKUPS_PER_EVENT;
        int seconds = traffic.secondsOr(DEFAULT_SECONDS);
        require(
                events >= 0 && lookups >= 0 && seconds >= 0 && warmUpSeconds >= 0 && spread >= 0,
                "a rate or a count cannot be negative");
        require(events + lookups > 0, "field traffic needs a --rate or a --lookup-rate above 0");
        require(timeoutMillis == null || timeoutMillis > 0, "--timeout must be above 0");
        require(!(anyNode && javaClient), "the Java client chooses its own nodes, so --any-node does not apply");
        FieldLoad.Way way =
                javaClient ? FieldLoad.Way.JAVA_CLIENT : anyNode ? FieldLoad.Way.ANY_NODE : FieldLoad.Way.ROUTED;
        return new FieldLoad(
                new FieldLoad.Writes(events, shape, timeoutMillis == null ? null : Duration.ofMillis(timeoutMillis)),
                new FieldLoad.Lookups(lookups, !defaultLookups, way),
                new FieldLoad.Schedule(
                        traffic.share().index(),
                        traffic.share().count(),
                        start == null ? null : Instant.ofEpochSecond(start),
                        Duration.ofSeconds(seconds == 0 ? 0 : warmUpSeconds),
                        Duration.ofSeconds(seconds)));
    }

    private int merge(Terminal terminal) throws IOException {
        var tally = new Tally();
        for (Path file : toMerge) {
            byte[] saved = Files.readAllBytes(file);
            try {
                tally.add(saved);
            } catch (IOException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
        }
        return report(FieldFigures.ofWholeRun(tally), terminal) ? Exit.OK : Exit.FAILED;
    }

    private void dump(Population population, FieldLoad load, int round, Path file) throws IOException {
        FieldLoad.Schedule schedule = load.schedule();
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            var people = new KnownVisitors(population, mix);
            for (long batch = schedule.driver(); round == 0 && batch < people.size(); batch += schedule.drivers()) {
                out.write(people.batch(batch).events());
            }
            long seconds = schedule.warmUp().plus(schedule.timed()).toSeconds();
            new FieldTraffic(population, mix, round, schedule.driver())
                    .writeTo(out, Math.round(seconds * load.writes().perSecond() / schedule.drivers()));
        }
    }

    private static boolean report(FieldFigures figures, Terminal terminal) {
        figures.warning().ifPresent(terminal::remark);
        terminal.say(new String(Json.bytes(figures.asMap()), UTF_8));
        return figures.isCorrect();
    }
}
