package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "upgrade", description = "Finish a rolling upgrade.", subcommands = UpgradeCommand.Finalize.class)
public final class UpgradeCommand {
    @Command(
            name = "finalize",
            description = {
                "Raise the cluster's level, once every node is up and runs the new release.",
                "Until then any node can go back to the older release. Afterwards none can."
            })
    static final class Finalize implements Callable<Integer> {
        @Mixin
        private Connection connection = new Connection();

        @Mixin
        private Terminal terminal = new Terminal();

        @Override
        public Integer call() throws IOException {
            terminal.say("The cluster is at level " + connection.client().finalizeUpgrade()
                    + ", the newest that its nodes support.");
            return Exit.OK;
        }
    }
}
