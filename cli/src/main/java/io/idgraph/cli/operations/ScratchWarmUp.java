package io.idgraph.cli.operations;

import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.FreePorts;
import io.idgraph.server.NodeOptions;
import io.idgraph.server.NodeProcess;
import io.idgraph.server.WarmUp;
import io.idgraph.testkit.field.Practice;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Disks;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a scratch cluster in this process. A follower never runs a leader's code, and that is too widely spread to rehearse
 * piece by piece. See journal/warm-rejoin.md.
 */
final class ScratchWarmUp implements WarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchWarmUp.class);
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");
    private static final List<String> NODES = List.of("warm-up-a", "warm-up-b", "warm-up-c");
    private static final Population POPULATION = new Population(1, "t", 100, 2_000);
    private static final int EVENTS_PER_SECOND = 10_000;
    private static final Duration ROUND = Duration.ofSeconds(2);
    private static final Duration FOUNDING = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);

    /** A second one brings the code by which loops work together. */
    private static final int LOOPS_MAX = 2;

    private final NodeOptions real;
    private final Duration traffic;
    private final Path directory;
    private final List<NodeOptions> options = new ArrayList<>();
    private final List<NodeProcess> nodes = new ArrayList<>();

    ScratchWarmUp(NodeOptions real, Duration traffic) {
        this.real = real;
        this.traffic = traffic;
        directory = real.dataDirectory().resolve("warm-up");
    }

    @Override
    public void run(BooleanSupplier isWanted) {
        try {
            practise(isWanted);
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up failed, so the node goes on without it: {}", e.toString());
        }
        // Only this gives their tables back soon, but a node that already serves must not pause for it.
        if (isWanted.getAsBoolean()) {
            System.gc();
        }
    }

    @Override
    public void deleteFiles() throws IOException {
        if (Files.exists(directory)) {
            Disks.delete(directory);
        }
    }

    void practise(BooleanSupplier isWanted) throws IOException {
        try (var _ = new MutedLog()) {
            try (Api api = start()) {
                var practice = new Practice(api, POPULATION, EVENTS_PER_SECOND, _ -> {});
                long end = System.nanoTime() + traffic.toNanos();
                for (int round = 0; end - System.nanoTime() > 0 && isWanted.getAsBoolean(); round++) {
                    if (round == 1) {
                        restartLastNode();
                    }
                    practice.runRound(ROUND);
                }
            } finally {
                nodes.forEach(NodeProcess::close);
                nodes.clear();
                deleteFiles();
            }
        }
    }

    /** It takes its leaderships back during the next rounds, as the real node is about to. */
    private void restartLastNode() throws IOException {
        nodes.removeLast().stop(Duration.ZERO);
        nodes.add(NodeProcess.start(options.getLast()));
        awaitReady();
    }

    private Api start() throws IOException {
        String key = ClusterCredentials.create(directory).adminKey();
        Map<String, Integer> ports = new TreeMap<>();
        Map<String, String> seeds = new TreeMap<>();
        for (String id : NODES) {
            int port = FreePorts.claim();
            ports.put(id, port);
            seeds.put(id, HOST.getHostAddress() + ":" + port);
        }
        for (var peer : ports.entrySet()) {
            Path data = directory.resolve(peer.getKey());
            NodeProcess.format(data);
            options.add(NodeOptions.builder(peer.getKey(), data, directory)
                    .peer(new InetSocketAddress(HOST, peer.getValue()))
                    .http(new InetSocketAddress(HOST, FreePorts.claim()))
                    .seeds(seeds)
                    .memoryBytes(real.memoryBytes())
                    .loops(Math.min(real.loops(), LOOPS_MAX))
                    .build());
            nodes.add(NodeProcess.start(options.getLast()));
        }
        awaitReady();
        return new Api(nodes.stream().map(node -> URI.create(node.url())).toList(), key, null);
    }

    private void awaitReady() throws IOException {
        long end = System.nanoTime() + FOUNDING.toNanos();
        while (!nodes.stream().allMatch(NodeProcess::isReady)) {
            if (end - System.nanoTime() < 0) {
                throw new IOException("its nodes did not become ready");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
