package io.idgraph.cli.testing;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Nodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The cluster under test: one of its own, unless the command line names another. The environment alone
 * never does, since a test leaves tenants behind.
 */
@Command
public final class Target {
    /** A test of a running cluster. It may leave evidence of a failure in the directory given. */
    public interface Test {
        boolean passes(Api api, List<Long> ownPids, Path evidence) throws IOException;
    }

    @Option(
            names = "--nodes",
            order = 109,
            paramLabel = "N",
            description =
                    "Without --url or --dir, whatever the environment says, the test starts a cluster of this size."
                            + " Default: ${DEFAULT-VALUE}.")
    private int nodes = LocalCluster.FOUNDERS;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private ScratchOptions scratch = new ScratchOptions();

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    private @Nullable Nodes own;

    /** While a test runs: the cluster that was started for it, if one was. */
    public @Nullable Nodes ownNodes() {
        return own;
    }

    public void defaultNodeOption(String option) {
        scratch.defaultNodeOption(option);
    }

    boolean isNamed() {
        var given = command.commandLine().getParseResult();
        return given.hasMatchedOption("--url") || given.hasMatchedOption("--dir");
    }

    public int run(Terminal terminal, Test test) throws IOException {
        if (isNamed()) {
            try (var api = new Api(connection.urls(), connection.key(), connection.caFile())) {
                return test.passes(api, List.of(), Path.of("")) ? Exit.OK : Exit.FAILED;
            }
        }
        return scratch.run(nodes, terminal, cluster -> {
            terminal.remark("starting " + nodes + " nodes");
            cluster.growTo(nodes);
            own = cluster;
            try (Api api = cluster.connect()) {
                return test.passes(api, cluster.pids(), cluster.directory());
            }
        });
    }
}
