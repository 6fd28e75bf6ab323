package io.idgraph.server;

import static java.util.Objects.requireNonNull;

import io.idgraph.cluster.Node;
import io.idgraph.control.Control;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Platform;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.ClusterMembership;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a node's loops, with a directory, peers and an HTTP listener of its own. It shares no state with the others. */
final class NodeLoop {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);

    private final NodeOptions options;
    private final int index;
    private final SystemLoop loop;
    private final HttpListener listener;
    private @Nullable FileDisk disk;
    private @Nullable TcpNetwork network;
    private @Nullable Node node;

    NodeLoop(NodeOptions options, int index) {
        this.options = options;
        this.index = index;
        loop = new SystemLoop(options.pollInterval());
        listener = new HttpListener(loop, HttpLimits.forOneOf(options.loops(), options.memoryBytes()));
    }

    Loop loop() {
        return loop;
    }

    HttpListener listener() {
        return listener;
    }

    Node node() {
        return requireNonNull(node);
    }

    /** Locks the directory, and gives a network that does not yet accept connections. */
    TcpNetwork open(ClusterCredentials credentials) throws IOException {
        Path directory = LoopDirectories.of(options.dataDirectory(), index);
        disk = new FileDisk(directory, loop);
        var membership = ClusterMembership.open(
                directory, LoopIds.of(options.id(), index), options.seeds().keySet(), Control.upgradeMark(disk));
        network = TcpNetwork.open(loop, membership, options.peer(), options.advertisedPeer(), credentials);
        return network;
    }

    /** Starts the protocol code. */
    void start(Metrics metrics) throws IOException {
        TcpNetwork peers = requireNonNull(network);
        FileDisk files = requireNonNull(disk);
        Node started = join(CompletableFuture.supplyAsync(() -> newNode(new Platform(loop, peers, files)), loop));
        node = started;
        NodeGauges.register(metrics, started, listener);
        if (!options.openMetrics()) { // Tenants' names are not for just anybody.
            new BusiestTenants(loop, started).register(metrics);
        }
        metrics.gauge(
                "idgraph.memory.limit.bytes",
                "This loop's share of what the process may use",
                () -> options.memoryBytes() / options.loops());
        metrics.counter("idgraph.peer.messages", "Messages from other nodes", peers::messagesReceived);
        metrics.counter(
                "idgraph.lookups.waited",
                "Lookups with at_least that needed another node or a wait",
                started::lookupsWaited);
        metrics.gauge("idgraph.disk.free.bytes", "Free space for the data directory", files::freeBytes);
        metrics.counter("idgraph.disk.syncs", "Syncs of the log and other files", files::syncs);
        loop.execute(() -> started.reportProblems(peers::problems));
    }

    void drain(Duration delay) {
        new Drain(loop, node(), listener).run(delay);
    }

    /** @param keepsNote whether the note may still vouch for the disk */
    void close(boolean keepsNote) {
        listener.close();
        loop.close();
        if (disk == null) {
            return;
        }
        if (!keepsNote) {
            disk.note(new byte[Disk.NOTE_BYTES]);
        }
        try {
            disk.close();
        } catch (IOException e) {
            LOG.warn("Could not close the data directory", e);
        }
    }

    private Node newNode(Platform platform) {
        try {
            return new Node(platform, options.infoOfLoop(index), options.seeds(), options.settings());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Node join(CompletableFuture<Node> starting) throws IOException {
        try {
            return starting.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        }
    }
}
