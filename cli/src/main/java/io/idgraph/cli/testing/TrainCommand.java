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
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "train",
        description = {
            "Make the AOT cache, with which nodes start and reach full speed sooner.",
            "It records a node of a cluster of its own under field traffic, and writes the cache beside the jars."
                    + " It suits only these jars and this build of the JDK."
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
            Path recording = cluster.directory().resolve("node.aotconf");
            cluster.useJvmOptionsOn(0, AotCache.recordingTo(recording));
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
            terminal.say("Wrote " + AotCache.create(cluster.process(0).orElseThrow(), recording));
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
