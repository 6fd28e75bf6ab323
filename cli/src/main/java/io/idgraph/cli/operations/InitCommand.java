package io.idgraph.cli.operations;

import io.idgraph.cli.Exit;
import io.idgraph.cli.Terminal;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.replication.ReplicaHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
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
        format(data);
        terminal.say("Formatted " + data + " as a founder's disk.");
        return Exit.OK;
    }

    public static void format(Path data) throws IOException {
        try (SystemLoop loop = new SystemLoop();
                FileDisk disk = new FileDisk(data, loop)) {
            CompletableFuture.supplyAsync(() -> ReplicaHost.format(disk), loop::execute)
                    .thenCompose(Function.identity())
                    .join();
        } catch (CompletionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new IOException("cannot format " + data + ": " + cause.getMessage(), cause);
        }
    }
}
