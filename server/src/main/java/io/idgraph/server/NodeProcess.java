package io.idgraph.server;

import io.idgraph.cluster.flow.Door;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.Control;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.node.Node;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Platform;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.server.api.Api;
import io.idgraph.server.api.LoopApis;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.api.Rehearsal;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: the protocol code on the real loop, disk and network, behind the HTTP API. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private final NodeOptions options;
    private final NodeCredentials credentials;
    private final NodeSettings settings;
    private final LoopDirectories directories;

    /** Those that it began with. Only they serve clients. */
    private final List<NodeLoop> serving;

    private final List<NodeLoop> running = new CopyOnWriteArrayList<>();
    private final Siblings siblings = new Siblings();
    private final Metrics metrics = new Metrics();
    private final HttpListener listener;
    private final @Nullable WarmUpGate gate;
    private volatile boolean listens;
    private final CountDownLatch closed = new CountDownLatch(1);

    private @Nullable HeapWatch heapWatch;
    private volatile @Nullable IOException failure;

    private NodeProcess(NodeOptions options, NodeCredentials credentials, @Nullable WarmUp warmUp) {
        this.options = options;
        this.credentials = credentials;
        settings = options.settings().withSharedDisk();
        directories = new LoopDirectories(options.dataDirectory());
        List<SystemLoop> loops = Stream.iterate(new SystemLoop(), SystemLoop::sibling)
                .limit(Math.max(options.loops(), directories.count()))
                .toList();
        serving = loops.stream().map(NodeLoop::new).toList();
        gate = warmUp == null ? null : new WarmUpGate(options.id(), running, warmUp);
        listener = new HttpListener(loops, HttpLimits.forMemory(options.memoryBytes()));
    }

    /** Prepares an empty directory for one of a new cluster's three founders. Any other node starts without this. */
    public static void format(Path dataDirectory) throws IOException {
        if (new LoopDirectories(dataDirectory).count() > 1) {
            throw new IOException("cannot format " + dataDirectory + ": it has been used");
        }
        change(dataDirectory, "format", Control::format);
    }

    /** See {@link Control#markRestored}. Gives the loops' folders that the directory should have, but lacks. */
    public static List<Path> markRestored(Path dataDirectory, @Nullable RestoreMark mark) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            throw new IOException(dataDirectory + " is no directory");
        }
        var directories = new LoopDirectories(dataDirectory);
        int loops = directories.count();
        for (Path directory : directories.used()) {
            change(directory, "mark", disk -> Control.markRestored(disk, mark, loops));
        }
        return directories.missing();
    }

    /** Whether a stopped node's directory is a copy, or was marked, and has not run since. */
    public static boolean isCopy(Path dataDirectory) throws IOException {
        try (SystemLoop loop = new SystemLoop();
                FileDisk disk = new FileDisk(dataDirectory, loop)) {
            return ReplicaHost.isCopy(disk);
        }
    }

    /** The mark of a stopped node's directory, if its restore has yet to go on. */
    public static @Nullable RestoreMark markOf(Path dataDirectory) throws IOException {
        try (SystemLoop loop = new SystemLoop();
                FileDisk disk = new FileDisk(dataDirectory, loop)) {
            return Identity.markOn(disk);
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
        return start(options, null);
    }

    /** The same. If the node finds its shards busy, it is ready only after the warm-up. */
    public static NodeProcess start(NodeOptions options, @Nullable WarmUp warmUp) throws IOException {
        var credentials = new NodeCredentials(options);
        if (!options.noteDirectory().equals(FileDisk.SHARED_MEMORY)) {
            FileDisk.checkNoteDirectory(options.noteDirectory());
        }
        NodeProcess process = new NodeProcess(options, credentials, warmUp);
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

    public boolean isReady() {
        return running.stream().allMatch(loop -> loop.node().isReady());
    }

    long requestsEver() {
        return listener.requestsEver();
    }

    int requestsInFlight() {
        return listener.requestsInFlight();
    }

    /** Throws if the node had to stop by itself. */
    public void awaitClose() throws IOException, InterruptedException {
        closed.await();
        if (failure != null) {
            throw failure;
        }
    }

    /** Stops in good order, within the delay or 2 seconds, and at most 8 more. */
    public void stop(Duration delay) {
        if (listens && closed.getCount() > 0) {
            new Drain(running, listener).run(delay);
        }
        close();
    }

    /** Stops at once. All that was acknowledged is on disk already, so there is nothing to save. */
    @Override
    public synchronized void close() {
        if (closed.getCount() == 0) {
            return;
        }
        if (gate != null) {
            gate.close();
        }
        if (heapWatch != null) {
            heapWatch.close();
        }
        credentials.close();
        listener.close();
        // The first holds the lock that keeps another process from starting.
        Stream.concat(serving.stream(), running.stream())
                .distinct()
                .toList()
                .reversed()
                .forEach(NodeLoop::close);
        closed.countDown();
    }

    private void open() throws IOException {
        NodeLoop first = serving.getFirst();
        first.lock(options.dataDirectory(), options.noteDirectory());
        JvmMemory.growHeap();
        TcpNetwork network = TcpNetwork.start(
                first.loop(), options.id(), options.peer(), options.advertisedPeer(), credentials.first());
        for (NodeLoop loop : serving) {
            startNext(loop, serving.size(), network);
        }
        if (gate != null) {
            gate.start();
        }
        first.loop()
                .execute(() -> first.loop().every(Node.LOOPS_CHECK_MILLIS, () -> {
                    int listed = first.node().loopsListed();
                    if (listed > running.size()) {
                        Thread.startVirtualThread(() -> growTo(listed, network));
                    }
                }));
        metrics.counter(
                "idgraph.peer.trunks.dialed", "Sockets opened to carry many loops' messages", network::trunksDialed);
        credentials.keepCurrent(network, metrics);
        watchProcess(first);
        Door door =
                Api.newDoor(Runtime.getRuntime().availableProcessors(), HttpLimits.forMemory(options.memoryBytes()));
        metrics.gauge(
                "idgraph.writes.window.bytes",
                "How much of request bodies this node lets in at once",
                door::creditBytes);
        metrics.gauge("idgraph.writes.admitted.bytes", "Request bodies whose events are under way", door::heldBytes);
        metrics.gauge("idgraph.writes.waiting.bytes", "Request bodies that wait to be let in", door::waitingBytes);
        Rehearsal.run(listener, serving.stream().map(this::backendOf).toList());
        List<Api> apis = serving.stream()
                .map(loop -> new Api(backendOf(loop), metrics.on(loop.loop()), door))
                .toList();
        listener.bind(options.http(), credentials::https, new LoopApis(apis));
        listens = true;
    }

    private void startNext(NodeLoop loop, int count, TcpNetwork ofFirst) throws IOException {
        int index = running.size();
        if (index > 0) {
            loop.lock(directories.create(index, count), options.noteDirectory());
        }
        loop.start(
                index == 0 ? ofFirst : ofFirst.startSibling(loop.loop(), index),
                metrics,
                platform -> newNode(platform, index, count));
        running.add(loop);
    }

    /** Groups may be waiting for a loop that an empty or old directory knows nothing of. */
    private synchronized void growTo(int count, TcpNetwork ofFirst) {
        while (running.size() < count && closed.getCount() > 0) {
            LOG.info("Starting another loop, since the cluster knows this node to have {}", count);
            var loop = new NodeLoop(serving.getFirst().loop().sibling());
            try {
                startNext(loop, count, ofFirst);
            } catch (IOException e) {
                failure = e;
                loop.close();
                close();
            }
        }
    }

    /** The first loop speaks for what the process has only one of. */
    private void watchProcess(NodeLoop first) {
        NodeGauges.register(metrics, listener);
        first.loop().execute(() -> first.node().reportProblems(credentials::problems));
        if (!JvmMemory.hasFixedHeap()) {
            heapWatch = new HeapWatch(
                    options.memoryBytes(),
                    () -> Node.tableBytes(running.stream().map(NodeLoop::node)),
                    Runtime.getRuntime()::totalMemory,
                    JvmMemory::shrinkHeap);
            heapWatch.countGrowthFrom(
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit());
            heapWatch.start();
        }
    }

    private Api.Backend backendOf(NodeLoop loop) {
        Node node = loop.node();
        return new Api.Backend(
                node.service(),
                node.administration(),
                node.backups(),
                node.metering(),
                node.audit(),
                new LoopHealth(node.health(), running),
                credentials.adminKeys(),
                options.openMetrics());
    }

    private Node newNode(Platform platform, int index, int count) {
        var whole = new NodeInfo(
                options.id(),
                options.advertisedPeer(),
                options.advertisedUrl(),
                options.zone(),
                Runtime.getRuntime().availableProcessors(),
                JvmMemory.usableBytes(options.memoryBytes()));
        try {
            var node = new Node(platform, whole.loop(index, count), options.seeds(), settings, siblings);
            node.startOnlyOnce(() -> listens, gate == null ? () -> null : gate::whyClosed);
            return node;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
