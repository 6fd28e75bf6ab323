package io.idgraph.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where the local cluster is. */
public final class DirectoryOption {
    @Option(
            names = "--dir",
            order = 103,
            paramLabel = "DIR",
            defaultValue = "${env:IDGRAPH_DIR:-.idgraph}",
            description = "The local cluster's directory. Default: IDGRAPH_DIR, or else .idgraph")
    private Path path = Path.of("");

    public ClusterDirectory directory() throws IOException {
        return new ClusterDirectory(path);
    }
}
