package io.idgraph.cli.testing;

import io.idgraph.cli.local.AotCache;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.testkit.field.FieldBench;
import io.idgraph.testkit.field.FieldLoad;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "train",
        description = {
            "Make the AOT caches, with which nodes start and reach full speed sooner.",
            "It records two nodes of a cluster of its own under field traffic, and writes a cache for each collector beside the jars."
                    + " They suit only these jars and this build of the JDK."
        })
public final class TrainCommand implements Callable<Integer> {
    private static final Population POPULATION = new Population(1, "t", 200, 20_000);
    private static final int SPREAD_TENANTS = 8;
    private static final int EVENTS_PER_SECOND = 20_000;
    private static final int LOOKUPS_PER_SECOND = 4000;

    @Option(names = "--seconds", paramLabel = "S", description = "Of traffic. Default: ${DEFAULT-VALUE}.")
    private int seconds = 10;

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
                bench.run(load(), 0, violations);
            }
            if (!violations.isEmpty()) {
                throw new IOException(violations.toString());
            }
            for (int node = 0; node < collectors.size(); node++) {
                ProcessHandle recorded = cluster.process(node).orElseThrow();
                terminal.say("Wrote " + AotCache.create(recorded, recording.apply(node), collectors.get(node)));
            }
            return true;
        });
    }

    private FieldLoad load() {
        return new FieldLoad(
                new FieldLoad.Writes(EVENTS_PER_SECOND, FieldLoad.Shape.MIXED),
                new FieldLoad.Lookups(LOOKUPS_PER_SECOND, true, FieldLoad.Way.ROUTED),
                new FieldLoad.Schedule(0, 1, null, Duration.ZERO, Duration.ofSeconds(seconds)));
    }
}
