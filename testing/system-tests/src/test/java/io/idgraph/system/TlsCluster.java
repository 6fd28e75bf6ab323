package io.idgraph.system;

import io.idgraph.cli.local.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Three processes set up by hand, as on real machines: with TLS, and each with its own copy of the credentials. */
final class TlsCluster implements AutoCloseable {
    static final List<Integer> NODES = List.of(0, 1, 2);

    private final Path directory;
    private final LocalCluster ports;
    private final List<Process> processes = new ArrayList<>();

    TlsCluster(Path directory, String... options) throws IOException {
        this.directory = directory;
        ports = LocalCluster.onFreePorts(directory, NODES.size());
        Run.of("credentials", credentials().toString(), "--hosts=127.0.0.1").succeeded();
        for (int node : NODES) {
            copyCredentialsTo(node);
            Run.of("init", "--data=" + directory.resolve("n" + node)).succeeded();
            start(node, options);
        }
    }

    /** The operator's own, which alone have the authority's key. */
    Path credentials() {
        return directory.resolve("credentials");
    }

    Path credentialsOf(int node) {
        return directory.resolve("credentials-" + node);
    }

    void copyCredentialsTo(int node) throws IOException {
        Files.createDirectories(credentialsOf(node));
        try (Stream<Path> files = Files.list(credentials())) {
            for (Path file : files.filter(file -> !file.getFileName().toString().startsWith("ca.key"))
                    .toList()) {
                Files.copy(file, credentialsOf(node).resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    URI url(int node) {
        return URI.create("https://127.0.0.1:" + ports.url(node).getPort());
    }

    String adminKey() throws IOException {
        return Files.readString(credentials().resolve("admin.key")).strip();
    }

    String log(int node) throws IOException {
        return Files.readString(directory.resolve("n" + node + ".log"));
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private void start(int node, String... options) throws IOException {
        String seeds = NODES.stream()
                .map(i -> "n" + i + "=127.0.0.1:" + ports.peerAddress(i).getPort())
                .collect(Collectors.joining(","));
        List<String> arguments = List.of(
                "node",
                "--data=" + directory.resolve("n" + node),
                "--id=n" + node,
                "--credentials=" + credentialsOf(node),
                "--seeds=" + seeds,
                // A node that listens only on loopback would go without TLS.
                "--host=0.0.0.0",
                "--port=" + ports.url(node).getPort(),
                "--peer-port=" + ports.peerAddress(node).getPort());
        processes.add(Run.process(
                        SharedCluster.SHORT_LIVED_JVM,
                        Stream.concat(arguments.stream(), Stream.of(options)).toList())
                .redirectOutput(directory.resolve("n" + node + ".log").toFile())
                .start());
    }
}
