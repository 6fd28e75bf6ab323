package io.idgraph.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "decommission", description = "Move everything off a node, so that it can be switched off for good.")
public final class DecommissionCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NODE", description = "The node's ID.")
    private String node = "";

    @Option(names = "--no-wait", description = "Return once the move has begun.")
    private boolean noWait;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.client();
        client.call(Request.of("POST", "v1", "nodes", node, "decommission"));
        terminal.say(node + " is draining.");
        if (!noWait) {
            while (!hasLeft(client.call(Request.get("v1", "cluster")))) {
                Thread.sleep(Duration.ofSeconds(1));
            }
            terminal.say(node + " holds nothing now, and can be stopped.");
        }
        return Exit.OK;
    }

    /** Without a control leader the list is the asked node's own, and one that has not joined knows nobody. */
    private boolean hasLeft(JsonNode cluster) {
        return cluster.path("control").hasNonNull("leader")
                && cluster.path("nodes")
                        .valueStream()
                        .noneMatch(listed -> listed.path("id").asText().equals(node));
    }
}
