package io.idgraph.cli.testing;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Disks;
import io.idgraph.testkit.nodes.Nodes;
import io.idgraph.testkit.nodes.Switchboard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A local cluster in a new directory, for one test. It is stopped and deleted afterwards, even on Ctrl-C. */
public final class ScratchCluster implements Nodes, AutoCloseable {
    /** A test of a cluster that has not been started yet. */
    public interface Test {
        boolean passes(ScratchCluster cluster) throws IOException;
    }

    private static final int SPARE_NODES = 3;

    private final Path directory;
    private final LocalCluster cluster;
    private final List<String> nodeOptions;
    private Switchboard switchboard = new Switchboard(this, Duration.ZERO);
    private volatile boolean keepFiles;

    /** A cluster in a new directory under {@code parent}, with room for this many nodes, and none started. */
    public ScratchCluster(Path parent, @Nullable Integer port, int nodes, List<String> nodeOptions) throws IOException {
        this.directory = Files.createTempDirectory(Files.createDirectories(parent), "idgraph-");
        this.cluster = port == null
                ? LocalCluster.onFreePorts(directory, nodes + SPARE_NODES)
                : new LocalCluster(directory, port);
        this.nodeOptions = nodeOptions;
        cluster.nodeOptions(_ -> nodeOptions);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Sends the nodes' traffic with each other through a switchboard. Call before starting any. */
    public Switchboard behindSwitchboard() {
        cluster.advertise(switchboard::addressOf);
        return switchboard;
    }

    /** Adds this round trip between any two nodes, but not for clients. Call before starting any. */
    public void delayBy(Duration roundTrip) {
        switchboard = new Switchboard(this, roundTrip);
        behindSwitchboard();
    }

    /** Gives the nodes one, two and three loops in turn, unless their options name a number. Call before starting any. */
    public void varyLoops() {
        cluster.nodeOptions(node -> Stream.concat(Stream.of("--loops=" + (1 + node % 3)), nodeOptions.stream())
                .toList());
    }

    public void useJvmOptions(List<String> options) {
        cluster.jvmOptions(_ -> options);
    }

    public void useJvmOptionsByNode(IntFunction<List<String>> options) {
        cluster.jvmOptions(options);
    }

    public Api connect() throws IOException {
        return new Api(cluster.urls(), cluster.adminKey(), null);
    }

    public IdgraphClient client() throws IOException {
        return cluster.client();
    }

    public List<Long> pids() {
        return IntStream.range(0, size())
                .mapToObj(this::process)
                .flatMap(Optional::stream)
                .map(ProcessHandle::pid)
                .toList();
    }

    public Path directory() {
        return directory;
    }

    /** Whether to leave the nodes' data and logs behind, as evidence. */
    public void keepFiles(boolean keep) {
        keepFiles = keep;
    }

    /** Runs the test, and keeps the files unless it passes. */
    public boolean passes(Test test, Terminal terminal) throws IOException {
        boolean passed = false;
        try {
            passed = test.passes(this);
            return passed;
        } finally {
            keepFiles(!passed);
            if (!passed) {
                terminal.remark("The nodes' data and logs are kept in " + directory);
            }
        }
    }

    @Override
    public void reboot(int node) throws IOException {
        cluster.reboot(node);
    }

    @Override
    public int size() {
        return cluster.size();
    }

    @Override
    public URI url(int node) {
        return cluster.url(node);
    }

    @Override
    public InetSocketAddress peerAddress(int node) {
        return cluster.peerAddress(node);
    }

    @Override
    public Path dataDirectory(int node) {
        return cluster.nodeDir(node);
    }

    @Override
    public Optional<ProcessHandle> process(int node) {
        return cluster.process(node);
    }

    @Override
    public void kill(int node) throws IOException {
        cluster.kill(node);
    }

    @Override
    public void start(int node) throws IOException {
        cluster.start(node);
    }

    @Override
    public void growTo(int size) throws IOException {
        cluster.up(size);
    }

    @Override
    public synchronized void close() {
        if (!Files.exists(directory)) {
            return;
        }
        try {
            for (int node = 0; node < size(); node++) {
                kill(node);
            }
            switchboard.close();
            if (!keepFiles) {
                Disks.delete(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
