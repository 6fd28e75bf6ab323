package io.idgraph.checks.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.checks.recorded.RecordCheck;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.cli.testing.CheckoutCommand;
import io.idgraph.cli.testing.Target;
import io.idgraph.cli.testing.Verdicts;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = {
            "Hold a cluster's answers against a model of the rules.",
            "Concurrent clients use four new tenants through every node: shoppers and a tiny set of identifiers,"
                    + " each on"
                    + " one shard and on four. Every answer is then checked against the six promises. Nodes may fail"
                    + " meanwhile."
        })
public final class CheckCommand implements CheckoutCommand {
    private static final int PEOPLE = 50_000;
    private static final int TINY_SHARE = 10;
    private static final int BATCH_SIZE = 250;

    /** A timed run is gentler, so that minutes of history fit in memory. */
    private static final int TIMED_BATCH_SIZE = 25;

    private static final Duration TIMED_REST = Duration.ofMillis(20);

    @Option(
            names = "--events",
            paramLabel = "N",
            description = "Events for each tenant of shoppers; a tiny one gets a tenth. Default: ${DEFAULT-VALUE}.")
    private long events = 1_000_000;

    @Option(names = "--seconds", paramLabel = "S", description = "Run this long instead, at a gentler pace.")
    private @Nullable Integer seconds;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description =
                    "Writers for each tenant, beside as many that send collectors' requests. Default: ${DEFAULT-VALUE}.")
    private int clients = 6;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--recorded",
            paramLabel = "FILE",
            description = "Use no cluster: judge what the promise check's clients recorded, and print JSON.")
    private @Nullable Path recorded;

    @Mixin
    private Target target = new Target();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (recorded != null) {
            RecordCheck.Report report = RecordCheck.judge(recorded);
            terminal.say(new String(Json.bytes(report), UTF_8));
            return report.findings().isEmpty() ? Exit.OK : Exit.FAILED;
        }
        if (events < TINY_SHARE || clients < 1) {
            throw new IllegalArgumentException("give at least 10 events and one client");
        }
        return target.run(terminal, (api, _, evidence) -> check(api, evidence));
    }

    private boolean check(Api api, Path evidence) throws IOException {
        String prefix = "check-" + seed + "-";
        List<Subject> subjects = seconds == null
                ? Subject.usual(prefix, seed, new Subject.Shoppers(PEOPLE, BATCH_SIZE, events), events / TINY_SHARE)
                : Subject.usual(
                        prefix, seed, new Subject.Shoppers(PEOPLE, TIMED_BATCH_SIZE, Long.MAX_VALUE), Long.MAX_VALUE);
        try (Trial trial =
                Trial.start(api, subjects, new Exercise.Crowd(clients, seconds == null ? Duration.ZERO : TIMED_REST))) {
            terminal.remark("the clients are at work, with seed " + seed);
            if (seconds != null) {
                CompletableFuture.delayedExecutor(seconds, TimeUnit.SECONDS).execute(trial::stop);
            }
            boolean passed = Verdicts.show(trial.finish(), api, terminal);
            if (!passed) {
                Path histories = evidence.resolve(prefix + "histories");
                trial.saveHistories(histories);
                terminal.remark("The histories are in " + histories);
            }
            terminal.say(passed ? "passed" : "FAILED");
            return passed;
        }
    }
}
