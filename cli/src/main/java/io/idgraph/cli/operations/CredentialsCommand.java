package io.idgraph.cli.operations;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "credentials",
        description = {
            "Make a cluster's certificates and keys.",
            "Run again with more hosts, it replaces only the node certificate, and the earlier one stays valid."
        })
public final class CredentialsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "Where to put them.")
    private Path directory = Path.of("");

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "Every name or IP address by which clients will reach a node.")
    private List<String> hosts = List.of();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        ClusterCredentials.create(directory).issueCertificate(hosts);
        terminal.say("Wrote the credentials to " + directory + ".");
        terminal.say("Copy the directory to every node, without " + ClusterCredentials.CA_KEY + ". Clients need "
                + ClusterCredentials.CA_CERTIFICATE + " and a key.");
        return Exit.OK;
    }
}
