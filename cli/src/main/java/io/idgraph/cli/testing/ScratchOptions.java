package io.idgraph.cli.testing;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the cluster that a test command starts for itself. */
public final class ScratchOptions {
    @Option(
            names = "--scratch",
            order = 110,
            paramLabel = "DIR",
            description = "Where the test's own cluster keeps its data. It must be a real disk. Default: the temporary"
                    + " directory.")
    private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--port",
            order = 111,
            paramLabel = "PORT",
            description = "Its first port. Default: any that is free.")
    private @Nullable Integer port;

    @Option(
            names = "--node-option",
            order = 112,
            paramLabel = "OPTION",
            description = "An option of 'idgraph node' for each of its nodes.")
    private List<String> nodeOptions = List.of();

    @Option(
            names = "--round-trip",
            order = 113,
            paramLabel = "MS",
            description = "Add this round trip between its nodes, by a proxy in this process. Needs Linux.")
    private double roundTripMillis;

    private List<String> defaultOption = List.of();

    /** The last of two options with one name counts, so the command line can override this one. */
    public void defaultNodeOption(String option) {
        defaultOption = List.of(option);
    }

    /** Runs the test and returns the exit code. A cluster that fails it is left on disk. */
    public int run(int nodes, Terminal terminal, ScratchCluster.Test test) throws IOException {
        TrafficOptions.require(roundTripMillis >= 0, "--round-trip cannot be negative");
        try (var cluster = new ScratchCluster(
                parent,
                port,
                nodes,
                Stream.concat(defaultOption.stream(), nodeOptions.stream()).toList())) {
            if (roundTripMillis > 0) {
                cluster.delayBy(Duration.ofNanos(Math.round(roundTripMillis * 1e6)));
            }
            return cluster.passes(test, terminal) ? Exit.OK : Exit.FAILED;
        }
    }
}
