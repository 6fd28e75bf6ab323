package io.idgraph.server;

import io.idgraph.cluster.Node;
import io.idgraph.control.Control;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Platform;
import io.idgraph.platform.system.CertificateCheck;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.server.api.Api;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.api.Rehearsal;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.HttpListener;
import io.idgraph.server.store.Stores;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node: the protocol code on the real loop, disk and network, behind the HTTP API. */
public final class NodeProcess implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    private final NodeOptions options;
    private final SystemLoop loop = new SystemLoop();
    private final HttpListener listener;
    private volatile boolean listens;
    private final CountDownLatch closed = new CountDownLatch(1);
    private @Nullable FileDisk disk;
    private @Nullable Drain drain;
    private @Nullable HeapWatch heapWatch;

    private NodeProcess(NodeOptions options) {
        this.options = options;
        this.listener = new HttpListener(loop, HttpLimits.forMemory(options.memoryBytes()));
    }

    /** Prepares an empty directory for one of a new cluster's three founders. Any other node starts without this. */
    public static void format(Path dataDirectory) throws IOException {
        change(dataDirectory, "format", Control::format);
    }

    /** See {@link Control#markRestored}. */
    public static void markRestored(Path dataDirectory, @Nullable RestoreMark mark) throws IOException {
        if (!Files.isDirectory(dataDirectory)) {
            throw new IOException(dataDirectory + " is no directory");
        }
        change(dataDirectory, "mark", disk -> Control.markRestored(disk, mark));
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
        ClusterCredentials credentials = ClusterCredentials.load(options.credentialsDirectory());
        if (options.https() && !credentials.hasCertificate()) {
            throw new IOException("serving HTTP beyond loopback needs TLS, but " + options.credentialsDirectory()
                    + " has no certificate");
        }
        NodeProcess process = new NodeProcess(options);
        try {
            process.open(credentials);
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

    long requestsEver() {
        return listener.requestsEver();
    }

    int requestsInFlight() {
        return listener.requestsInFlight();
    }

    public void awaitClose() throws InterruptedException {
        closed.await();
    }

    /** Stops in good order, within the delay or 2 seconds, and at most 8 more. */
    public void stop(Duration delay) {
        if (drain != null && closed.getCount() > 0) {
            drain.run(delay);
        }
        close();
    }

    /** Stops at once. All that was acknowledged is on disk already, so there is nothing to save. */
    @Override
    public synchronized void close() {
        if (closed.getCount() == 0) {
            return;
        }
        if (heapWatch != null) {
            heapWatch.close();
        }
        listener.close();
        loop.close();
        try {
            if (disk != null) {
                disk.close();
            }
        } catch (IOException e) {
            LOG.warn("Could not close the data directory", e);
        }
        closed.countDown();
    }

    private void open(ClusterCredentials credentials) throws IOException {
        SslContext tls = options.https() ? credentials.httpsContext() : null;
        var platformDisk = new FileDisk(options.dataDirectory(), loop);
        disk = platformDisk;
        TcpNetwork network =
                TcpNetwork.start(loop, options.id(), options.peer(), options.advertisedPeer(), credentials);
        Platform platform = new Platform(loop, network, disk, new Stores(loop));
        CompletableFuture<Node> starting = CompletableFuture.supplyAsync(
                () -> {
                    Node made = newNode(platform);
                    network.onTurnedAway(made.replicas()::giveUpProof);
                    return made;
                },
                loop);
        Metrics metrics = new Metrics();
        Node node = join(starting);
        drain = new Drain(loop, node, listener);
        NodeGauges.register(metrics, node, listener);
        metrics.counter("idgraph.peer.messages", "Messages from other nodes", network::messagesReceived);
        metrics.counter(
                "idgraph.lookups.waited",
                "Lookups with at_least that needed another node or a wait",
                node::lookupsWaited);
        metrics.counter(
                "idgraph.sweeps.finished",
                "Sweeps for expiry or after erasures that this node has led to their end",
                node.sweeps()::sweepsFinished);
        metrics.counter(
                "idgraph.sweeps.identifiers",
                "Identifiers that those sweeps' entries have named",
                node.sweeps()::identifiersNamed);

        metrics.counter(
                "idgraph.repeats.hinted", "Repeated links that found their profile by a hint", node::hintedRepeats);
        metrics.counter(
                "idgraph.repeats.unhinted",
                "Repeated links that found their profile in the index",
                node::unhintedRepeats);
        var epochs = node.epochCounts();
        metrics.counter("idgraph.epochs", "Epochs of events that this node has drafted", epochs::epochs);
        metrics.counter("idgraph.epochs.gathered", "Those whose writes waited for a tick", epochs::gathered);
        metrics.counter("idgraph.epochs.early", "Those drafted before the last had been delivered", epochs::early);
        metrics.counter("idgraph.epochs.events", "Events in the epochs that it has proposed", epochs::events);
        metrics.counter("idgraph.epochs.repeats", "Those events that a slice settled", epochs::settledRepeats);
        metrics.gauge("idgraph.disk.free.bytes", "Free space for the data directory", platformDisk::freeBytes);
        metrics.counter("idgraph.disk.syncs", "Syncs of the log and other files", platformDisk::syncs);
        loop.onLongHold(
                metrics.timesByTask("idgraph.loop.holds", "Tasks that held the protocol thread for 1 ms or more"));
        loop.execute(() -> node.reportProblems(network::problems));
        if (options.https() || !options.peer().getAddress().isLoopbackAddress()) {
            CertificateCheck certificate = credentials.checkCertificate();
            loop.execute(() -> node.reportProblems(() -> certificate.problems(Instant.now())));
            NodeGauges.register(metrics, certificate);
        }
        if (!JvmMemory.hasFixedHeap()) {
            heapWatch = new HeapWatch(
                    options.memoryBytes(), node::tableBytes, Runtime.getRuntime()::totalMemory, System::gc);
            heapWatch.start();
        }
        var backend = new Api.Backend(
                node.service(),
                node.administration(),
                node.backups(),
                node.health(),
                credentials.adminKey(),
                options.openMetrics());
        Rehearsal.run(listener, backend);
        listener.bind(options.http(), tls, new Api(backend, metrics));
        listens = true;
    }

    private Node newNode(Platform platform) {
        NodeInfo self = new NodeInfo(
                options.id(),
                options.advertisedPeer(),
                options.advertisedUrl(),
                options.zone(),
                Runtime.getRuntime().availableProcessors(),
                JvmMemory.usableBytes(options.memoryBytes()));
        try {
            Node node = new Node(platform, self, options.seeds(), options.settings());
            node.startOnlyOnce(() -> listens);
            return node;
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
