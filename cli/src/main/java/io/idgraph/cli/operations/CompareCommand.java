package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Comparison;
import io.idgraph.client.IdgraphClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "compare",
        description = "Check now that each shard's replicas hold the same records. One that differs is rebuilt.")
public final class CompareCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.client();
        int id = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
        Comparison found = client.compareReplicas(id);
        while (found.isRunning()) {
            Thread.sleep(POLL);
            found = client.compareReplicas(id);
        }
        List<Comparison.Shard> unequal = found.shards().stream()
                .filter(shard -> !shard.state().equals("equal"))
                .toList();
        for (Comparison.Shard shard : unequal) {
            String nodes = shard.nodes().isEmpty() ? "its leader" : String.join(", ", shard.nodes());
            terminal.say(
                    shard.state().equals("different")
                            ? "Shard " + shard.id() + " differs on " + nodes + ". See idgraph status."
                            : "Shard " + shard.id() + " was not compared to its end: no digest came from " + nodes
                                    + ".");
        }
        terminal.say("The replicas of %d of %d shards are equal."
                .formatted(
                        found.shards().size() - unequal.size(), found.shards().size()));
        return unequal.isEmpty() ? Exit.OK : Exit.FAILED;
    }
}
