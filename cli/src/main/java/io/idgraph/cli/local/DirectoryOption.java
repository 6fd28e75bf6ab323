package io.idgraph.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the local cluster is. */
public final class DirectoryOption {
    @Option(
            names = "--dir",
            order = 103,
            paramLabel = "DIR",
            description = "The local cluster's directory. Default: IDGRAPH_DIR, or else .idgraph")
    private @Nullable Path path;

    /** Whether the command line itself names it. */
    public boolean isGiven() {
        return path != null;
    }

    public ClusterDirectory directory() throws IOException {
        return new ClusterDirectory(
                path != null ? path : Path.of(System.getenv().getOrDefault("IDGRAPH_DIR", ".idgraph")));
    }
}
