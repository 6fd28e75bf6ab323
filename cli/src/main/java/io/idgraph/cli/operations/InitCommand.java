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
        name = "init",
        description = {
            "Format the data directory of one of a new cluster's three founders.",
            "Do this once in a cluster's life. A node that joins later, or returns with an empty disk, is started"
                    + " without it: formatted again, it could outvote the data that it has lost."
        })
public final class InitCommand implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DIR", description = "An empty or new directory.")
    private Path data = Path.of("");

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        NodeProcess.format(data);
        terminal.say("Formatted " + data + " as a founder's disk.");
        return Exit.OK;
    }
}
