package io.idgraph.cli.demo;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.cli.testing.ScratchCluster;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.ShopperScript;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Api;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Start a cluster, show a merge, a hold and a split, check it, and stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final int PEOPLE = 3_000;
    private static final int BATCH_SIZE = 200;
    private static final int EVENTS_PER_TENANT = 25_000;
    private static final Exercise.Crowd CROWD = new Exercise.Crowd(2, 0, Duration.ZERO);

    @Option(names = "--seed", paramLabel = "N", description = "Of the generated traffic. Default: a new one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
        try (ScratchCluster cluster = new ScratchCluster(temporary, null, LocalCluster.FOUNDERS, List.of())) {
            if (!cluster.passes(this::tour, terminal)) {
                terminal.remark("The demo FAILED.");
                return Exit.FAILED;
            }
        }
        terminal.say("");
        terminal.say("Every answer was right, and the cluster is stopped. For one that stays: ./idgraph up");
        return Exit.OK;
    }

    private boolean tour(ScratchCluster cluster) throws IOException {
        terminal.say("Starting three nodes, each a process with its own disk...");
        cluster.growTo(LocalCluster.FOUNDERS);
        boolean trafficPassed = streamTraffic(cluster);

        Story story = new Story(cluster.client().tenant("shop"), terminal);
        story.merge();
        story.hold();
        terminal.say("");
        terminal.say("Killing node-0 without warning. The other two carry on.");
        cluster.kill(0);
        story.split();
        return trafficPassed && story.wasRight();
    }

    private boolean streamTraffic(ScratchCluster cluster) throws IOException {
        terminal.say("Streaming generated shoppers (seed " + seed + "), and checking every answer against a model...");
        List<Subject> subjects = List.of(shoppers("one-shard", 1), shoppers("four-shards", 4));
        try (Api api = cluster.connect();
                Trial trial = Trial.start(api, subjects, CROWD)) {
            Map<String, Verdict> verdicts = trial.finish();
            verdicts.forEach((tenant, verdict) -> terminal.out().printf("  %-12s %s%n", tenant, verdict));
            return verdicts.values().stream().allMatch(Verdict::passed);
        }
    }

    private Subject shoppers(String tenant, int partitions) {
        return new Subject(tenant, partitions, new ShopperScript(seed, PEOPLE, BATCH_SIZE), EVENTS_PER_TENANT);
    }
}
