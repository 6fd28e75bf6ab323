package io.idgraph.server;

import io.idgraph.cluster.Node;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.system.ClusterMembership;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.rpc.Futures;
import io.idgraph.server.api.Api;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.http.HttpListener;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: the protocol code on one or more real loops, behind the HTTP API. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private static final long HEAP_WATCH_MILLIS = 50;

    private final NodeOptions options;
    private final NodeCredentials credentials;
    private final List<NodeLoop> loops;
    private final CountDownLatch closed = new CountDownLatch(1);

    private volatile @Nullable String stopReason;

    private NodeProcess(NodeOptions options) throws IOException {
        credentials = new NodeCredentials(options);
        this.options = options;
        loops = IntStream.range(0, options.loops())
                .mapToObj(index -> new NodeLoop(options, index))
                .toList();
    }

    /** Prepares an empty directory for one of a new cluster's three founders. Any other node starts without this. */
    public static void format(Path dataDirectory) throws IOException {
        change(dataDirectory, "format", ReplicaHost::format);
        ClusterMembership.format(dataDirectory);
    }

    /** Declares that a stopped node's directory was put back from a snapshot. */
    public static void markRestored(Path dataDirectory) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            throw new IOException(dataDirectory + " is no directory");
        }
        for (int index = 0; index < Math.max(1, LoopDirectories.count(dataDirectory)); index++) {
            change(LoopDirectories.of(dataDirectory, index), "mark", ReplicaHost::markRestored);
        }
    }

    private static void change(Path dataDirectory, String verb, Function<Disk, CompletableFuture<Void>> how)
            throws IOException {
        try (SystemLoop loop = new SystemLoop();
                FileDisk disk = new FileDisk(dataDirectory, loop)) {
            CompletableFuture.supplyAsync(() -> how.apply(disk), loop)
                    .thenCompose(Function.identity())
                    .join();
        } catch (CompletionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            throw new IOException("cannot " + verb + " " + dataDirectory + ": " + cause.getMessage(), cause);
        }
    }

    /** Returns once the node listens. It is ready later, when it has joined its cluster. */
    public static NodeProcess start(NodeOptions options) throws IOException {

        NodeProcess process = new NodeProcess(options);
        try {
            process.open();
        } catch (IOException | RuntimeException e) {
            process.close();
            throw e;
        }
        LOG.info(
                "Node {} serves {} and is reached by peers at {}",
                options.id(),
                process.url(),
                options.advertisedPeer());
        return process;
    }

    public String url() {
        return options.advertisedUrl();
    }

    int requestsInFlight() {
        return loops.stream()
                .mapToInt(loop -> loop.listener().requestsInFlight())
                .sum();
    }

    /** Throws if the node had to stop by itself. */
    public void awaitClose() throws IOException, InterruptedException {
        closed.await();
        if (stopReason != null) {
            throw new IOException(stopReason);
        }
    }

    /** Stops in good order, within the delay or 2 seconds, and at most 8 more. */
    public void stop(Duration delay) {
        if (closed.getCount() > 0) {
            LOG.info("Stopping: handing over leaderships and finishing requests");
            try (ExecutorService threads = Executors.newCachedThreadPool()) {
                loops.forEach(loop -> threads.execute(() -> loop.drain(delay)));
            }
        }
        close();
    }

    /** Stops at once. All that was acknowledged is on disk already, so there is nothing to save. */
    @Override
    public void close() {
        close(true);
    }

    private synchronized void close(boolean keepsNotes) {
        if (closed.getCount() > 0) {
            credentials.close();
            // The first holds the lock that keeps another process from starting.
            loops.reversed().forEach(loop -> loop.close(keepsNotes));
            closed.countDown();
        }
    }

    private void open() throws IOException {
        SslContext tls = options.https() ? credentials.first().httpsContext() : null;
        List<TcpNetwork> networks = new ArrayList<>();
        for (NodeLoop loop : loops) {
            networks.add(loop.open(credentials.first()));
            Futures.onSuccess(networks.getLast().turnedAway(), this::stopAsDuplicate);
        }
        TcpNetwork.accept(options.peer(), networks);
        List<Metrics> metrics =
                Metrics.ofLoops(loops.stream().map(NodeLoop::loop).toList());
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).start(metrics.get(index));
        }
        watch();
        List<NodeHealth> healths =
                loops.stream().map(loop -> loop.node().health()).toList();
        for (int index = 0; index < loops.size(); index++) {
            NodeLoop loop = loops.get(index);
            Node node = loop.node();
            var health = new LoopHealth(node.health(), healths);
            var backend = new Api.Backend(
                    node.service(), node.administration(), health, credentials.adminKeys(), options.openMetrics());
            loop.listener().serve(tls, new Api(backend, metrics.get(index)));
            if (options.hasLoopPorts()) {
                HttpListener.bind(options.httpOfLoop(index), List.of(loop.listener()));
            }
        }
        List<HttpListener> listeners = loops.stream().map(NodeLoop::listener).toList();
        credentials.keepCurrent(networks, listeners, metrics.getFirst());
        HttpListener.bind(options.http(), listeners);
    }

    /** The first loop looks after what the whole process has one of. */
    private void watch() {
        Loop loop = loops.getFirst().loop();
        List<Node> nodes = loops.stream().map(NodeLoop::node).toList();
        loop.execute(() -> nodes.getFirst().reportProblems(credentials::problems));
        var heapWatch = new HeapWatch(
                options.memoryBytes(),
                () -> nodes.stream().mapToLong(Node::tableBytes).sum(),
                Runtime.getRuntime()::totalMemory,
                System::gc);
        loop.execute(() -> loop.every(HEAP_WATCH_MILLIS, heapWatch));
    }

    /** The other process has made promises in this node's name, so the notes may no longer vouch for this disk. */
    private void stopAsDuplicate(String reason) {
        stopReason = reason + ". Give each node an ID of its own";
        LOG.error("Stopping: {}", stopReason);
        Thread.ofPlatform().name("stop").start(() -> close(false));
    }
}
