package io.idgraph.cli.testing;

import static io.idgraph.cli.testing.TrafficOptions.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.platform.system.TimeSlice;
import io.idgraph.testkit.field.Backfiller;
import io.idgraph.testkit.field.FieldBench;
import io.idgraph.testkit.field.FieldFigures;
import io.idgraph.testkit.field.FieldLoad;
import io.idgraph.testkit.field.Ledger;
import io.idgraph.testkit.field.Tally;
import io.idgraph.testkit.field.WaitLog;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Replicas;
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
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that only field traffic has, and the running of it. */
final class FieldOptions {
    private static final double DEFAULT_RATE = 50_000;
    private static final int DEFAULT_SECONDS = 30;

    @Option(
            names = "--shape",
            paramLabel = "SHAPE",
            description = "What one request holds. mixed (the default): 50 ms of all tenants' events. cell: 50 ms of"
                    + " one cell's, for over 18 nodes. tenant: 50 ms of one tenant's. event: one event.")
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

    @Mixin
    private BackfillOptions backfill = new BackfillOptions();

    @Option(
            names = "--reconcile",
            description = "Afterwards check each tenant's counts of events, identifiers and profiles. Nothing else may"
                    + " write to them meanwhile. With several drivers, give it to each, and then to --merge.")
    private boolean reconciles;

    @Option(
            names = "--pipeline",
            description = "Each driver sends its lookups on one connection to each node, without waiting for answers.")
    private boolean pipeline;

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
            return merge(target, terminal);
        }
        backfill.check(traffic);
        FieldLoad load = load(traffic, anyNode);
        Population population = traffic.population();
        if (dumpTo != null) {
            dump(traffic, load, dumpTo);
            return Exit.OK;
        }
        boolean timed = load.schedule().timed().isPositive();
        require(
                !timed || load.schedule().drivers() == 1 || (start != null && traffic.round() > 0),
                "several drivers need one --start, and a --round after a backfill with --seconds 0");
        boolean isAlone = load.schedule().drivers() == 1;
        require(!timed || backfill.isOfAllTenants(), "--only needs --seconds 0");
        require(
                !reconciles || timed || (isAlone && backfill.isOfAllTenants()),
                "to reconcile a shared backfill, run one driver afterwards with --after-people as high as --people");
        return target.run(terminal, (api, _, _) -> {
            try (Writer csv = waitsTo == null ? null : Files.newBufferedWriter(waitsTo)) {
                WaitLog waits = csv == null ? WaitLog.NONE : WaitLog.to(csv);
                if (traffic.round() == 0) {
                    backfill.run(new Backfiller(api, terminal::remark), traffic, mix, timed ? WaitLog.NONE : waits);
                }
                if (!timed) {
                    return !reconciles || reconcile(Ledger.ofBackfill(population, mix), api, terminal);
                }
                Tally tally = drive(api, traffic, load, waits, terminal);
                boolean isSound =
                        !reconciles || !isAlone || (reconcile(tally.ledger(), api, terminal) && compare(api, terminal));
                return report(new FieldFigures(tally), terminal) && isSound;
            }
        });
    }

    private Tally drive(Api api, TrafficOptions traffic, FieldLoad load, WaitLog waits, Terminal terminal)
            throws IOException {
        var bench = new FieldBench(api, traffic.population(), mix, terminal::remark);
        // Its waits for a core, behind the threads that make events, would count as the cluster's.
        bench.setUpLookupThreadsWith(() -> {
            TimeSlice.shorten();
            TimeSlice.raisePriority();
        });
        if (reconciles) {
            bench.keepLedger();
        }
        var violations = new Violations();
        Tally tally = bench.run(load, traffic.round(), violations, waits);
        if (!violations.isEmpty()) {
            violations.toString().lines().forEach(terminal::remark);
        }
        if (saveTo != null) {
            Files.write(saveTo, tally.toJson());
        }
        return tally;
    }

    private static boolean reconcile(Ledger ledger, Api api, Terminal terminal) throws IOException {
        Ledger.Outcome outcome = ledger.reconcile(api);
        outcome.wrong().forEach(terminal::remark);
        terminal.say(new String(Json.bytes(Map.of("reconciled", outcome.figures())), UTF_8));
        return outcome.wrong().isEmpty();
    }

    private static boolean compare(Api api, Terminal terminal) throws IOException {
        terminal.remark("comparing the replicas");
        List<String> differences = Replicas.differences(api);
        differences.forEach(terminal::remark);
        return differences.isEmpty();
    }

    private FieldLoad load(TrafficOptions traffic, boolean anyNode) {
        double events = traffic.rateOr(DEFAULT_RATE);
        double lookups = lookupRate != null ? lookupRate : events * FieldTraffic.LOOKUPS_PER_EVENT;
        int seconds = traffic.secondsOr(DEFAULT_SECONDS);
        require(
                events >= 0 && lookups >= 0 && seconds >= 0 && warmUpSeconds >= 0,
                "a rate or a count cannot be negative");
        require(events + lookups > 0, "field traffic needs a --rate or a --lookup-rate above 0");
        require(timeoutMillis == null || timeoutMillis > 0, "--timeout must be above 0");
        require(
                timeoutMillis == null || shape == FieldLoad.Shape.MIXED || shape == FieldLoad.Shape.CELL,
                "--timeout needs --shape mixed or cell, since only a request for many tenants takes one");
        require(!(anyNode && javaClient), "the Java client chooses its own nodes, so --any-node does not apply");
        require(!(pipeline && javaClient), "the Java client has its own connections, so --pipeline does not apply");
        FieldLoad.Way way =
                javaClient ? FieldLoad.Way.JAVA_CLIENT : anyNode ? FieldLoad.Way.ANY_NODE : FieldLoad.Way.ROUTED;
        return new FieldLoad(
                new FieldLoad.Writes(events, shape, timeoutMillis == null ? null : Duration.ofMillis(timeoutMillis)),
                new FieldLoad.Lookups(lookups, !defaultLookups, way, pipeline),
                new FieldLoad.Schedule(
                        traffic.share().index(),
                        traffic.share().count(),
                        start == null ? null : Instant.ofEpochSecond(start),
                        Duration.ofSeconds(seconds == 0 ? 0 : warmUpSeconds),
                        Duration.ofSeconds(seconds)));
    }

    private int merge(Target target, Terminal terminal) throws IOException {
        require(!reconciles || target.isNamed(), "--merge --reconcile needs the cluster's --url or --dir");
        var tally = new Tally();
        for (Path file : toMerge) {
            byte[] saved = Files.readAllBytes(file);
            try {
                tally.add(saved);
            } catch (IOException e) {
                throw new IOException(file + ": " + e.getMessage(), e);
            }
        }
        FieldFigures figures = FieldFigures.ofWholeRun(tally);
        int reconciled = reconciles
                ? target.run(
                        terminal, (api, _, _) -> reconcile(tally.ledger(), api, terminal) && compare(api, terminal))
                : Exit.OK;
        return report(figures, terminal) ? reconciled : Exit.FAILED;
    }

    private void dump(TrafficOptions traffic, FieldLoad load, Path file) throws IOException {
        int round = traffic.round();
        FieldLoad.Schedule schedule = load.schedule();
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            KnownVisitors people = backfill.people(traffic, mix);
            for (long batch = schedule.driver(); round == 0 && batch < people.size(); batch += schedule.drivers()) {
                out.write(people.batch(batch).events());
            }
            long seconds = schedule.warmUp().plus(schedule.timed()).toSeconds();
            new FieldTraffic(traffic.population(), mix, round, schedule.driver())
                    .writeTo(out, Math.round(seconds * load.writes().perSecond() / schedule.drivers()));
        }
    }

    private static boolean report(FieldFigures figures, Terminal terminal) {
        figures.warning().ifPresent(terminal::remark);
        terminal.say(new String(Json.bytes(figures.asMap()), UTF_8));
        return figures.isCorrect();
    }
}
