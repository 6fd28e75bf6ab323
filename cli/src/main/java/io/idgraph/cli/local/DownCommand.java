package io.idgraph.cli.local;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop the cluster on this machine, and keep its data.")
public final class DownCommand implements Callable<Integer> {
    @Mixin
    private DirectoryOption local = new DirectoryOption();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = local.directory();
        Optional<ClusterDirectory.LocalLayout> layout = directory.layout();
        if (layout.isEmpty()) {
            terminal.say("There is no cluster in " + directory.path());
        } else {
            int stopped = new LocalCluster(directory.path(), layout.get().port()).down();
            terminal.say("Stopped " + stopped + " of " + layout.get().nodes() + " nodes. The data stays in "
                    + directory.path());
        }
        return Exit.OK;
    }
}
