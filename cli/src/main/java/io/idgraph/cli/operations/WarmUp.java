package io.idgraph.cli.operations;

import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.FreePorts;
import io.idgraph.server.NodeOptions;
import io.idgraph.server.NodeProcess;
import io.idgraph.testkit.field.FieldBench;
import io.idgraph.testkit.field.FieldLoad;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.nodes.Disks;
import io.idgraph.testkit.traffic.FieldTraffic;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the JVM compile a leader's code before the node leads, by running a scratch cluster in this process. A follower never
 * runs that code, and it is too widely spread to rehearse piece by piece. See journal/rolling-restart.md.
 */
final class WarmUp implements AutoCloseable {
    /** The scratch cluster and its drivers take half of this. */
    static final long MEMORY_BYTES_MIN = 1L << 30;

    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");
    private static final List<String> NODES = List.of("warm-up-a", "warm-up-b", "warm-up-c");
    private static final Population POPULATION = new Population(1, "t", 200, 4_000);
    private static final int SPREAD_TENANTS = 12;
    private static final int EVENTS_PER_SECOND = 10_000;
    private static final int LOOKUPS_PER_SECOND = 1_000;
    private static final Duration FOUNDING = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Path directory;
    private final List<NodeOptions> options = new ArrayList<>();
    private final List<NodeProcess> nodes = new ArrayList<>();

    private WarmUp(Path directory) throws IOException {
        this.directory = directory;
        deleteDirectory(); // An earlier start may have been killed.
    }

    static void run(NodeOptions real, Duration traffic) throws IOException, InterruptedException, ExecutionException {
        try (var cluster = new WarmUp(real.dataDirectory().resolve("warm-up"));
                Api api = cluster.start(real);
                var driver = Executors.newSingleThreadExecutor()) {
            var bench = new FieldBench(api, POPULATION, FieldTraffic.Mix.VARIED, _ -> {});
            bench.backfill(SPREAD_TENANTS);
            var load = new FieldLoad(
                    new FieldLoad.Writes(EVENTS_PER_SECOND, FieldLoad.Shape.MIXED),
                    new FieldLoad.Lookups(LOOKUPS_PER_SECOND, true, FieldLoad.Way.ROUTED),
                    new FieldLoad.Schedule(0, 1, null, Duration.ZERO, traffic));
            var sent = driver.submit(() -> bench.run(load, 0, new Violations()));
            cluster.restartLastNode(traffic.dividedBy(5));
            sent.get();
        }
        System.gc(); // Only this gives their tables back to the system.
    }

    @Override
    public void close() throws IOException {
        nodes.forEach(NodeProcess::close);
        nodes.clear();
        deleteDirectory();
    }

    private void deleteDirectory() throws IOException {
        if (Files.exists(directory)) {
            Disks.delete(directory);
        }
    }

    /** The JVM discards compiled code when it first takes a new branch, as for a handover or a peer that comes and goes. */
    private void restartLastNode(Duration pause) throws IOException, InterruptedException {
        Thread.sleep(pause);
        nodes.removeLast().stop(Duration.ZERO);
        Thread.sleep(pause);
        nodes.add(NodeProcess.start(options.getLast()));
    }

    private Api start(NodeOptions real) throws IOException {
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
                    .build());
            nodes.add(NodeProcess.start(options.getLast()));
        }
        long end = System.nanoTime() + FOUNDING.toNanos();
        while (!nodes.stream().allMatch(NodeProcess::isReady)) {
            if (end - System.nanoTime() < 0) {
                throw new IOException("its nodes did not become ready");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return new Api(nodes.stream().map(node -> URI.create(node.url())).toList(), key, null);
    }
}
