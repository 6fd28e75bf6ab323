package io.idgraph.cli.testing;

import io.idgraph.cli.local.AotCache;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import io.idgraph.testkit.field.FieldBench;
import io.idgraph.testkit.field.FieldLoad;
import io.idgraph.testkit.field.FieldLoad.Shape;
import io.idgraph.testkit.field.FieldLoad.Way;
import io.idgraph.testkit.field.FieldLoad.Writes;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "train",
        description = {
            "Make the AOT caches, with which nodes and commands start sooner, and nodes reach full speed.",
            "It records two nodes of a cluster of its own under field traffic, and writes a cache for each collector beside the jars."
                    + " They suit only these jars and this build of the JDK."
        })
public final class TrainCommand implements Callable<Integer> {
    private static final Population POPULATION = new Population(1, "t", 600, 40_000);
    private static final int SPREAD_TENANTS = 8;
    private static final int EVENTS_PER_SECOND = 60_000;
    private static final double LOOKUPS_PER_EVENT = 0.1;

    private static final int IMPORTED_ROWS = 50_000;

    private static final int UNRECORDED = LocalCluster.FOUNDERS - 1;

    /** Code is compiled for the branches that these take, and again when a node first takes another. */
    private static final List<Round> ROUNDS = List.of(
            new Round(0.2, new Writes(EVENTS_PER_SECOND, Shape.MIXED), true, Way.JAVA_CLIENT),
            new Round(0.1, new Writes(2000, Shape.TENANT), false, Way.ANY_NODE),
            new Round(0.7, new Writes(EVENTS_PER_SECOND, Shape.MIXED), true, Way.ROUTED));

    private record Round(double shareOfTime, Writes writes, boolean atLeast, Way way) {}

    @Option(names = "--seconds", paramLabel = "S", description = "Of traffic. Default: ${DEFAULT-VALUE}.")
    private int seconds = 60;

    @Mixin
    private ScratchOptions scratch = new ScratchOptions();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        TrafficOptions.require(seconds > 0, "--seconds must be positive");
        return scratch.run(LocalCluster.FOUNDERS, terminal, cluster -> {
            List<String> collectors = AotCache.COLLECTORS;
            IntFunction<Path> recording = node -> cluster.directory().resolve("node-" + node + ".aotconf");
            cluster.useJvmOptionsByNode(node -> node < collectors.size()
                    ? AotCache.recordingTo(recording.apply(node), collectors.get(node))
                    : List.of());
            cluster.growTo(LocalCluster.FOUNDERS);
            var violations = new Violations();
            try (Api api = cluster.connect()) {
                var bench = new FieldBench(api, POPULATION, FieldTraffic.Mix.VARIED, terminal::remark);
                bench.backfill(SPREAD_TENANTS);
                for (int round = 0; round < ROUNDS.size(); round++) {
                    bench.run(load(ROUNDS.get(round)), round, violations);
                    if (round == 0) {
                        cluster.kill(UNRECORDED);
                        cluster.growTo(LocalCluster.FOUNDERS);
                    }
                }
            }
            if (!violations.isEmpty()) {
                throw new IOException(violations.toString());
            }
            terminal.say("Wrote " + cacheForCommands(cluster));
            terminal.say("Wrote " + cacheForImport(cluster));
            for (int node = 0; node < collectors.size(); node++) {
                ProcessHandle recorded = cluster.process(node).orElseThrow();
                terminal.say("Wrote " + AotCache.create(recorded, recording.apply(node), collectors.get(node)));
            }
            return true;
        });
    }

    private static Path cacheForCommands(ScratchCluster cluster) throws IOException {
        Tenant tenant = cluster.client().tenant("commands");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:ada", "cookie:c1")));
        List<String> lookup = List.of("resolve", "--dir=" + cluster.directory(), "--tenant=commands", "login:ada");
        return AotCache.createFor("commands", lookup, cluster.directory());
    }

    private static Path cacheForImport(ScratchCluster cluster) throws IOException {
        cluster.client().tenant("import").put(Map.of());
        List<String> lines = new ArrayList<>(List.of("user_id,email,anonymous_id,ts"));
        for (int i = 0; i < IMPORTED_ROWS; i++) {
            lines.add(String.format(
                    Locale.ROOT,
                    "u%1$d,u%1$d@example.com,c%2$d,%3$s",
                    i / 2,
                    i,
                    Instant.ofEpochSecond(1_700_000_000L + i)));
        }
        Path file = Files.write(cluster.directory().resolve("rows.csv"), lines);
        List<String> load = List.of("import", "--dir=" + cluster.directory(), "--tenant=import", file.toString());
        return AotCache.createFor("import", load, cluster.directory());
    }

    private FieldLoad load(Round round) {
        Duration half = Duration.ofMillis((long) (500 * round.shareOfTime() * seconds));
        return new FieldLoad(
                round.writes(),
                new FieldLoad.Lookups(round.writes().perSecond() * LOOKUPS_PER_EVENT, round.atLeast(), round.way()),
                new FieldLoad.Schedule(0, 1, null, half, half));
    }
}
