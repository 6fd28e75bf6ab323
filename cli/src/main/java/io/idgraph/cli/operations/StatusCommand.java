package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.ClusterInfo;
import io.idgraph.client.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the cluster's nodes, shards and problems.")
public final class StatusCommand implements Callable<Integer> {
    private static final String ROW = "%-16s %-10s %4s %8s %6s %7s  %s";

    @Option(names = "--json", description = "Print the API's answer.")
    private boolean json;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (json) {
            terminal.show(connection.client().call(Request.get("v1", "cluster")));
            return Exit.OK;
        }
        ClusterInfo cluster = connection.client().cluster();
        List<ClusterInfo.Shard> shards = cluster.shards();
        terminal.say(ROW.formatted("NODE", "STATE", "CELL", "REPLICAS", "LEADS", "LEVELS", "URL"));
        for (ClusterInfo.Node node : cluster.nodes()) {
            long replicas = shards.stream()
                    .filter(shard -> shard.replicas().contains(node.id()))
                    .count();
            long leads = shards.stream()
                    .filter(shard -> node.id().equals(shard.leader()))
                    .count();
            String levels = node.minLevel() + (node.maxLevel() > node.minLevel() ? "-" + node.maxLevel() : "");
            terminal.say(ROW.formatted(
                    node.id(),
                    node.state(),
                    node.cell(),
                    replicas,
                    isWatched(cluster) ? leads : "?",
                    levels,
                    node.url()));
        }
        terminal.say(shards.size() + " shards, " + leadersOf(cluster));
        boolean canRise = cluster.nodes().stream()
                        .mapToInt(ClusterInfo.Node::maxLevel)
                        .min()
                        .orElse(0)
                > cluster.level();
        terminal.say("The cluster is at level " + cluster.level()
                + (canRise ? ". Every node supports a later one; see idgraph upgrade finalize" : ""));
        cluster.problems()
                .forEach(problem -> terminal.say(
                        "Problem on " + problem.node() + " (" + problem.kind() + "): " + problem.message()));
        return Exit.OK;
    }

    static String leadersOf(ClusterInfo cluster) {
        if (!isWatched(cluster)) {
            return "whose leaders are unknown while the control group has none. They may well be serving";
        }
        List<String> leaderless = cluster.shards().stream()
                .filter(shard -> shard.leader() == null)
                .map(ClusterInfo.Shard::id)
                .toList();
        return leaderless.isEmpty() ? "each with a leader" : "with no leader for " + leaderless;
    }

    /** Only the control group's leader hears the nodes' reports. */
    private static boolean isWatched(ClusterInfo cluster) {
        return cluster.nodes().stream().anyMatch(node -> !node.state().equals("unknown"));
    }
}
