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
    private static final int CONFIRMATION_SECONDS = 10;

    @Parameters(paramLabel = "NODE", description = "The node's ID.")
    private String node = "";

    @Option(names = "--no-wait", description = "Return once the move has begun.")
    private boolean noWait;

    @Option(
            names = "--dead",
            description = "Promise that it will never run again, so that it need not confirm leaving.")
    private boolean dead;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (dead && noWait) {
            throw new IllegalArgumentException("--dead waits until the node has left, so it cannot go with --no-wait");
        }
        IdgraphClient client = connection.client();
        client.call(Request.of("POST", "v1", "nodes", node, "decommission"));
        terminal.say(node + " is draining.");
        if (!noWait) {
            JsonNode cluster = view(client);
            while (!hasLeft(cluster)) {
                cluster = viewAfterAWhile(client);
            }
            settleLeaving(client, cluster);
            terminal.say(node + " holds nothing now, and can be stopped.");
        }
        return Exit.OK;
    }

    private void settleLeaving(IdgraphClient client, JsonNode seen) throws InterruptedException {
        if (dead) {
            client.declareDead(node);
            return;
        }
        JsonNode cluster = seen;
        for (int left = CONFIRMATION_SECONDS; isUnconfirmed(cluster) && left > 0; left--) {
            cluster = viewAfterAWhile(client);
        }
        if (isUnconfirmed(cluster)) {
            terminal.remark(
                    node + " has not confirmed leaving. If it runs behind a cut, it may take keys that you revoke."
                            + " Once it is off for good, run this again with --dead.");
        }
    }

    private boolean isUnconfirmed(JsonNode cluster) {
        return cluster.path("unconfirmed_nodes")
                .valueStream()
                .map(JsonNode::asText)
                .anyMatch(node::equals);
    }

    private static JsonNode viewAfterAWhile(IdgraphClient client) throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(1));
        return view(client);
    }

    private static JsonNode view(IdgraphClient client) {
        return client.call(Request.get("v1", "cluster"));
    }

    /** Without a control leader the list is the asked node's own, and one that has not joined knows nobody. */
    private boolean hasLeft(JsonNode cluster) {
        return cluster.path("control").hasNonNull("leader")
                && cluster.path("nodes")
                        .valueStream()
                        .noneMatch(listed -> listed.path("id").asText().equals(node));
    }
}
