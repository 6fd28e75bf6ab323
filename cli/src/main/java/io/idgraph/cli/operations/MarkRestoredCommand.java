package io.idgraph.cli.operations;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.server.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "mark-restored",
        description = {
            "Declare that a stopped node's volume was put back from a snapshot.",
            "Do this on each such node before starting any, whenever more than one was restored. Otherwise it looks"
                    + " like a power loss, and positions and profile IDs are given out again."
        })
public final class MarkRestoredCommand implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = "The node's data directory.")
    private Path data = Path.of("");

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        NodeProcess.markRestored(data);
        terminal.say("Marked " + data + " as restored.");
        terminal.remark("If every node is restored, keys revoked since the snapshot work again. Revoke them again.");
        return Exit.OK;
    }
}
