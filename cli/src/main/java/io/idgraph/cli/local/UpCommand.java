package io.idgraph.cli.local;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "up",
        description = {
            "Start a cluster on this machine.",
            "Returns when it serves. Run again, it starts only the nodes that are not running, with whatever disk they"
                    + " have."
        })
public final class UpCommand implements Callable<Integer> {
    private static final ClusterDirectory.LocalLayout DEFAULT =
            new ClusterDirectory.LocalLayout(7400, LocalCluster.FOUNDERS);

    @Option(names = "--nodes", paramLabel = "N", description = "A larger number adds nodes. Default: as before, or 3.")
    private @Nullable Integer nodes;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "Node i serves on PORT+i, and its peers on PORT+500+i. Default: as before, or 7400.")
    private @Nullable Integer port;

    @Option(
            names = "--keep-keys",
            description =
                    "If the directories are copies, do not suspend the tenants' keys, although those revoked since may work again.")
    private boolean keepsKeys;

    @Parameters(paramLabel = "NODE_OPTION", description = "After --, options of 'idgraph node' for each node started.")
    private List<String> nodeOptions = List.of();

    @Mixin
    private DirectoryOption local = new DirectoryOption();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        ClusterDirectory directory = local.directory();
        ClusterDirectory.LocalLayout before = directory.layout().orElse(DEFAULT);
        int count = Objects.requireNonNullElse(nodes, before.nodes());
        LocalCluster cluster = new LocalCluster(directory.path(), Objects.requireNonNullElse(port, before.port()))
                .nodeOptions(_ -> nodeOptions)
                .keepKeys(keepsKeys)
                .detached();
        List<Integer> started = cluster.up(count);
        for (int node = 0; node < count; node++) {
            String state = started.contains(node) ? "started" : "already running";
            terminal.say(ClusterDirectory.nodeId(node) + "  " + cluster.url(node) + "  " + state);
        }
        terminal.say(
                "The cluster serves. Its admin key is in " + directory.path().resolve(ClusterCredentials.ADMIN_KEY));
        if (cluster.wasRestored()) {
            terminal.remark("The directories were copies, so they go on as a new cluster, whose positions have leapt."
                    + (keepsKeys ? "" : " The tenants' keys are suspended until you run idgraph keys resume.")
                    + " If they name no archive, tenants wait for idgraph backup set or idgraph backup off.");
        }
        return Exit.OK;
    }
}
