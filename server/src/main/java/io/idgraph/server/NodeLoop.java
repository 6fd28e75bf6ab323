package io.idgraph.server;

import io.idgraph.node.Node;
import io.idgraph.platform.Platform;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.store.Stores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a node's loops: the protocol code on a thread, a directory and peer connections of its own. */
final class NodeLoop implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);

    private final SystemLoop loop;
    private @Nullable FileDisk disk;
    private volatile @Nullable Node node;

    NodeLoop(SystemLoop loop) {
        this.loop = loop;
    }

    SystemLoop loop() {
        return loop;
    }

    Node node() {
        return Objects.requireNonNull(node);
    }

    void lock(Path directory, Path noteDirectory) throws IOException {
        disk = new FileDisk(directory, noteDirectory, loop);
    }

    /** Returns once the protocol code runs. It is made on the loop. */
    void start(TcpNetwork network, Metrics ofNode, Function<Platform, Node> protocol) throws IOException {
        FileDisk files = Objects.requireNonNull(disk);
        var platform = new Platform(loop, network, files, new Stores(loop));
        node = join(CompletableFuture.supplyAsync(
                () -> {
                    Node made = protocol.apply(platform);
                    network.onTurnedAway(made.replicas()::giveUpProof);
                    made.reportProblems(network::problems);
                    return made;
                },
                loop));
        Metrics metrics = ofNode.on(loop);
        NodeGauges.register(metrics, node());
        metrics.counter("idgraph.peer.messages", "Messages from other nodes", network::messagesReceived);
        metrics.gauge("idgraph.disk.free.bytes", "Free space for the data directory", Math::min, files::freeBytes);
        metrics.counter("idgraph.disk.syncs", "Syncs of the log and other files", files::syncs);
        loop.onLongHold(
                metrics.timesByTask("idgraph.loop.holds", "Tasks that held the protocol thread for 1 ms or more"));
    }

    @Override
    public void close() {
        loop.close();
        try {
            if (disk != null) {
                disk.close();
            }
        } catch (IOException e) {
            LOG.warn("Could not close the data directory", e);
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
