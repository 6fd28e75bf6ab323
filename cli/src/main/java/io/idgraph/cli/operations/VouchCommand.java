package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "vouch",
        description = {
            "Give your word that these rebooted nodes' disks have not gone back, so that their shards stop waiting for"
                    + " an absent node or a silent archive.",
            "Nothing is lost if that is true. If one was restored from a snapshot, acknowledged events may be."
        })
public final class VouchCommand implements Callable<Integer> {
    /** A shard that still cannot elect a leader says so after two seconds. */
    private static final Duration SETTLING = Duration.ofSeconds(3);

    /** The other wait that a word ends. */
    private static final String ARCHIVE_AWAITED = "archive_awaited";

    @Parameters(paramLabel = "NODE", arity = "1..*", description = "The IDs of running nodes.")
    private List<String> nodes = List.of();

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.client();
        List<String> unreached = client.vouch(nodes).silentNodes().stream()
                .filter(nodes::contains)
                .toList();
        if (!unreached.isEmpty()) {
            terminal.remark("No answer from " + String.join(", ", unreached) + ", so that disk is not vouched for.");
        }
        Thread.sleep(SETTLING);
        List<Stalls.Stall> stalls = client.stalls().stalls();
        stalls.forEach(stall -> terminal.say(nameOf(stall.id()) + " still waits: " + stall.explanation()));
        List<String> holds = client.cluster().problems().stream()
                .filter(problem -> problem.kind().equals(ARCHIVE_AWAITED))
                .map(problem -> "Still waiting: " + problem.message())
                .distinct()
                .toList();
        holds.forEach(terminal::say);
        if (stalls.isEmpty() && holds.isEmpty()) {
            terminal.say("No shard is waiting.");
        }
        return stalls.isEmpty() && holds.isEmpty() && unreached.isEmpty() ? Exit.OK : Exit.FAILED;
    }

    static String nameOf(int group) {
        return group == 0 ? "The control group" : "Shard " + group;
    }
}
