package io.idgraph.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Census;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "accept-loss",
        description = {
            "Reopen the shards that have lost too many replicas, each from the best copy left.",
            "Acknowledged events that only the lost replicas held are gone for good. Without --yes it only lists the"
                    + " shards."
        })
public final class AcceptLossCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);

    /** Longer than a shard that has not reopened takes to be listed again. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final int ORDERS_MAX = 3;

    @Option(
            names = "--gone",
            paramLabel = "NODE",
            split = ",",
            description =
                    "Nodes that will never return. Stop them first. A shard that waits for any other is left alone.")
    private List<String> gone = List.of();

    @Option(names = "--yes", description = "Accept the loss.")
    private boolean yes;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.client();

        int censusBefore = yes ? lastCensus(client) : 0;
        JsonNode report = yes ? order(client) : list(client);
        boolean lacksControl = report.path("stalls")
                .valueStream()
                .anyMatch(stall -> stall.path("id").asInt() == 0 && !isReopening(stall));
        report.path("stalls").forEach(stall -> describe(stall, lacksControl));
        if (!report.path("silent_nodes").isEmpty()) {
            terminal.remark("No answer from " + names(report.path("silent_nodes")) + ".");
        }
        if (report.path("stalls").isEmpty()) {
            terminal.say("No shard is waiting for this.");
            // An earlier run may have been cut short.
            boolean isUnfinished = yes && client.census().open();
            return !isUnfinished || CensusCommand.report(client, censusBefore, terminal) ? Exit.OK : Exit.FAILED;
        }
        if (!yes) {
            terminal.remark("Nothing was changed. Bring back what you can, then run this again with --yes.");
            return Exit.FAILED;
        }

        List<JsonNode> remaining = report.path("stalls")
                .valueStream()
                .filter(stall -> !isReopening(stall))
                .toList();
        boolean isRestore = report.path("stalls")
                .valueStream()
                .anyMatch(stall -> stall.path("id").asInt() == 0);
        awaitReopenings(client, report);
        if (remaining.isEmpty() && !isRestore) {
            repeatIfGivenUp(client, bestCopiesIn(report), censusBefore);
        }
        if (!remaining.stream().allMatch(AcceptLossCommand::needsOnlyAWord)) {
            terminal.remark("Some still wait. Two of a shard's nodes must be running, if only with empty directories,"
                    + " and any other must be named with --gone. The control group must serve.");
        }
        if (remaining.isEmpty() && !isRestore && !hasCensusBegun(client, censusBefore)) {
            terminal.remark("No shard has reopened. The node with the best copy has given up, as its log says, or does"
                    + " not answer. Run this again.");
            return Exit.FAILED;
        }
        // A census waits for every shard.
        return remaining.isEmpty() && CensusCommand.report(client, censusBefore, terminal) ? Exit.OK : Exit.FAILED;
    }

    private JsonNode order(IdgraphClient client) {
        return client.call(Request.of("POST", "v1", "cluster", "accept-loss").withJson(Map.of("gone", gone)));
    }

    private static JsonNode list(IdgraphClient client) {
        return client.call(Request.get("v1", "cluster", "stalls"));
    }

    private static void awaitReopenings(IdgraphClient client, JsonNode first) throws InterruptedException {
        for (JsonNode report = first;
                report.path("stalls").valueStream().anyMatch(AcceptLossCommand::isReopening);
                report = list(client)) {
            Thread.sleep(POLL);
        }
    }

    /**
     * A node forgets the order if it restarts, or if a peer or the control group is slow. The consent was for those shards
     * and their best copies, so any other stall ends this.
     */
    private void repeatIfGivenUp(IdgraphClient client, Set<String> accepted, int censusBefore)
            throws InterruptedException {
        int orders = 1;
        for (long left = PATIENCE.dividedBy(POLL);
                left > 0 && orders < ORDERS_MAX && client.census().lastEnded() <= censusBefore;
                left--) {
            Set<String> stalled = bestCopiesIn(list(client));
            if (!accepted.containsAll(stalled)) {
                return;
            }
            if (!stalled.isEmpty()) {
                orders++;
                awaitReopenings(client, order(client));
            }
            Thread.sleep(POLL);
        }
    }

    private static Set<String> bestCopiesIn(JsonNode report) {
        return report.path("stalls")
                .valueStream()
                .map(stall ->
                        stall.path("id").asInt() + " on " + stall.path("best").asText())
                .collect(Collectors.toSet());
    }

    /** The entry that accepts a loss also opens a census. */
    private static boolean hasCensusBegun(IdgraphClient client, int after) {
        Census census = client.census();
        return census.open() || census.lastEnded() > after;
    }

    /** Nodes that wait for a restore have no control group to ask. */
    private static int lastCensus(IdgraphClient client) {
        return client.stalls().stalls().stream().anyMatch(stall -> stall.id() == 0)
                ? 0
                : client.census().lastEnded();
    }

    /** Only the control group can let a shard reopen. */
    private void describe(JsonNode stall, boolean lacksControl) {
        int id = stall.path("id").asInt();
        terminal.say("%s %s: %s; forgetful: %s; absent: %s"
                .formatted(
                        VouchCommand.nameOf(id),
                        isReopening(stall) && !lacksControl ? "reopens" : "waits",
                        stall.path("cause").asText().equals("no_copy")
                                ? "no copy is left"
                                : "best copy on " + stall.path("best").asText(),
                        names(stall.path("forgetful")),
                        names(stall.path("absent"))));
        if (needsOnlyAWord(stall)) {
            terminal.say("  Nothing need be lost: " + stall.path("explanation").asText());
        } else if (id == 0) {
            terminal.say("  " + stall.path("explanation").asText());
        }
    }

    private static boolean isReopening(JsonNode stall) {
        return stall.path("reopening").asBoolean();
    }

    private static boolean needsOnlyAWord(JsonNode stall) {
        return stall.path("cause").asText().equals("unproven_disks");
    }

    private static String names(JsonNode nodes) {
        return nodes.isEmpty()
                ? "none"
                : nodes.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    }
}
