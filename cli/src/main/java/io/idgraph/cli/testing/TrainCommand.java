package io.idgraph.cli.testing;

import io.idgraph.cli.local.AotCache;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import io.idgraph.testkit.field.Practice;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "train",
        description = {
            "Make the AOT caches, with which nodes and commands start sooner.",
            "It records two nodes of a cluster of its own under the traffic of a warm-up, and writes a cache for each collector beside the jars."
                    + " They suit only these jars and this build of the JDK."
        })
public final class TrainCommand implements Callable<Integer> {
    private static final Population POPULATION = new Population(1, "t", 600, 40_000);
    private static final int EVENTS_PER_SECOND = 60_000;

    private static final int UNRECORDED = LocalCluster.FOUNDERS - 1;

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
            try (Api api = cluster.connect()) {
                var practice = new Practice(api, POPULATION, EVENTS_PER_SECOND, terminal::remark);
                for (int round = 0; round < Practice.ROUNDS; round++) {
                    practice.runRound(Duration.ofSeconds(seconds).dividedBy(Practice.ROUNDS));
                    if (round == 0) {
                        cluster.kill(UNRECORDED);
                        cluster.growTo(LocalCluster.FOUNDERS);
                    }
                }
            }
            terminal.say("Wrote " + cacheForCommands(cluster));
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
        // With two identifiers it also loads the data binding that other commands need.
        List<String> lookup =
                List.of("resolve", "--dir=" + cluster.directory(), "--tenant=commands", "login:ada", "cookie:c1");
        return AotCache.createForCommands(lookup, cluster.directory().resolve("commands.log"));
    }
}
