package io.idgraph.cli.operations;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mark-restored",
        description = {
            "Declare that a stopped node's directory was put back from a backup or a snapshot.",
            "With --token the whole cluster goes back: mark every directory with the same word, and start the nodes."
                    + " They go on as a new cluster. Without it, this one node catches up with its running cluster."
        })
public final class MarkRestoredCommand implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The node's data directory.")
    private Path data = Path.of("");

    @Option(names = "--token", paramLabel = "WORD", description = "Any word, the same on every node of this restore.")
    private @Nullable String token;

    @Option(
            names = "--keep-keys",
            description =
                    "Do not suspend the tenants' keys, although those revoked since the backup may work again. Give it on every node.")
    private boolean keepsKeys;

    @Option(
            names = "--after",
            paramLabel = "POSITION",
            description =
                    "The highest position that clients have seen. Later ones pass it, even if the clocks are slow.")
    private long after;

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        if (token == null && (keepsKeys || after != 0)) {
            throw new IllegalArgumentException("--keep-keys and --after need --token");
        }
        List<Path> missing =
                NodeProcess.markRestored(data, token == null ? null : new RestoreMark(token, keepsKeys, after));
        terminal.say("Marked " + data + " as restored.");
        terminal.remark(
                token == null
                        ? "The node will catch up with its cluster. If the whole cluster goes back, give --token."
                        : "Mark the other nodes with the same token, and start them all. Name any that will not come with idgraph accept-loss --gone."
                                + " If the copies name no archive, tenants then wait for idgraph backup set or idgraph backup off."
                                + " Afterwards, send again all erasures since the copies were made, or since the time that tenant recover prints.");
        if (token != null && !missing.isEmpty()) {
            terminal.remark(
                    "The copy lacks " + missing
                            + ", so the restore will wait for this node. Put those back and mark it again."
                            + " If they are lost, start it and name it with accept-loss --gone, which gives up only what is missing.");
        }
        return Exit.OK;
    }
}
