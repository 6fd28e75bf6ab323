package io.idgraph.cli.local;

import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.OwnerOnly;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of a local cluster. */
public final class ClusterDirectory {
    static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    private static final String LAYOUT_FILE = "cluster.properties";
    private static final String FORMAT = "1";

    /** What {@code up} was last asked for, so that it need not be told again. */
    record LocalLayout(int port, int nodes) {}

    private final Path path;

    public ClusterDirectory(Path path) throws IOException {
        this.path = path.toFile().getCanonicalFile().toPath();
    }

    public Path path() {
        return path;
    }

    public String adminKey() throws IOException {
        return ClusterCredentials.load(path).adminKey();
    }

    public List<URI> runningUrls() throws IOException {
        return layout().stream()
                .flatMap(layout -> IntStream.range(0, layout.nodes())
                        .filter(node -> process(node).isPresent())
                        .mapToObj(node -> url(layout.port() + node)))
                .toList();
    }

    static URI url(int port) {
        return URI.create("http://" + HOST.getHostAddress() + ":" + port);
    }

    static String nodeId(int node) {
        return "node-" + node;
    }

    Path data(int node) {
        return path.resolve(nodeId(node));
    }

    Path log(int node) {
        return path.resolve(nodeId(node) + ".log");
    }

    Path pidFile(int node) {
        return path.resolve(nodeId(node) + ".pid");
    }

    /** True only if no cluster has left any trace here. Wiped nodes must never found a cluster again. */
    boolean isUnused() throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .noneMatch(name -> name.equals(LAYOUT_FILE) || name.matches("node-\\d+(\\.log|\\.pid)?"));
        }
    }

    /** Process IDs are reused, so a process counts only if its arguments name this node's data. */
    Optional<ProcessHandle> process(int node) {
        try {
            return ProcessHandle.of(
                            Long.parseLong(Files.readString(pidFile(node)).strip()))
                    .filter(process -> Arrays.asList(process.info().arguments().orElse(new String[0]))
                            .contains(data(node).toString()));
        } catch (NoSuchFileException | NumberFormatException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<LocalLayout> layout() throws IOException {
        Path file = path.resolve(LAYOUT_FILE);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Properties saved = new Properties();
        saved.load(new StringReader(Files.readString(file)));
        String port = saved.getProperty("port", "");
        String nodes = saved.getProperty("nodes", "");
        if (!FORMAT.equals(saved.getProperty("format")) || !port.matches("\\d{1,5}") || !nodes.matches("\\d{1,4}")) {
            throw new IOException(file + " is damaged, or was written by a newer idgraph");
        }
        return Optional.of(new LocalLayout(Integer.parseInt(port), Integer.parseInt(nodes)));
    }

    void save(LocalLayout layout) throws IOException {
        String text = "format=" + FORMAT + "\nport=" + layout.port() + "\nnodes=" + layout.nodes() + "\n";
        OwnerOnly.write(path, LAYOUT_FILE, text);
    }
}
