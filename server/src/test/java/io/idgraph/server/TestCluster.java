package io.idgraph.server;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.node.NodeSettings;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.FreePorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three real nodes in this JVM. All tests share one such cluster, and each makes tenants of its own. */
public final class TestCluster implements AutoCloseable {
    private static final int NODES = 3;

    private final Path directory;
    private final List<NodeProcess> nodes = new ArrayList<>();
    private final String adminKey;
    private int tenants;

    /** Opens the nodes' directories in this one, and founds a cluster if there are none. */
    public TestCluster(Path directory, NodeSettings settings) throws IOException {
        this(directory, settings, NODES);
    }

    /** Waits only for this many of the first nodes to be ready. */
    public TestCluster(Path directory, NodeSettings settings, int readyNodes) throws IOException {
        this(directory, settings, readyNodes, 1);
    }

    /** Each node runs at least this many loops. */
    public TestCluster(Path directory, NodeSettings settings, int readyNodes, int loops) throws IOException {
        this.directory = directory;
        adminKey = ClusterCredentials.create(directory).adminKey();
        List<InetSocketAddress> addresses = freeAddresses(2 * NODES);
        Map<String, String> seeds = new TreeMap<>();
        for (int i = 0; i < NODES; i++) {
            seeds.put(
                    "node-" + i,
                    addresses.get(i).getAddress().getHostAddress() + ":"
                            + addresses.get(i).getPort());
        }
        for (int i = 0; i < NODES; i++) {
            if (!Files.exists(directory.resolve("node-" + i))) {
                NodeProcess.format(directory.resolve("node-" + i));
            }
            nodes.add(NodeProcess.start(NodeOptions.builder("node-" + i, directory.resolve("node-" + i), directory)
                    .peer(addresses.get(i))
                    .http(addresses.get(NODES + i))
                    .seeds(seeds)
                    .memoryBytes(1 << 30)
                    .loops(loops)
                    .settings(_ -> settings)
                    .build()));
        }
        nodes.subList(0, readyNodes)
                .forEach(node -> await(
                        () -> new TestClient(node.url(), null).get("/readyz").status() == 200));
    }

    public static void await(BooleanSupplier condition) {
        long deadline = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left to wait").isPositive();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        }
    }

    static List<InetSocketAddress> freeAddresses(int count) throws IOException {
        List<InetSocketAddress> addresses = new ArrayList<>();
        while (addresses.size() < count) {
            addresses.add(new InetSocketAddress(getLoopbackAddress(), FreePorts.claim()));
        }
        return addresses;
    }

    NodeProcess node(int index) {
        return nodes.get(index);
    }

    public TestClient admin() {
        return client(adminKey);
    }

    public TestClient client(String key) {
        return new TestClient(nodes.getFirst().url(), key);
    }

    public List<TestClient> adminOfEachNode() {
        return nodes.stream().map(node -> new TestClient(node.url(), adminKey)).toList();
    }

    /** Makes a tenant, and returns its path. */
    public String newTenant(String policy) {
        String path = "/v1/tenants/t" + ++tenants;
        admin().send("PUT", path, policy).ok();
        return path;
    }

    public String newKey(String tenant, String scope) {
        return admin().post(tenant + "/keys", "{\"scope\":\"" + scope + "\"}")
                .ok()
                .get("key")
                .textValue();
    }

    /** Keeps the files, which {@link #close} does not. */
    public void stop() {
        nodes.forEach(NodeProcess::close);
    }

    @Override
    public void close() throws IOException {
        stop();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    /** Hands the cluster to a test's constructor. JUnit closes it after the last test. */
    public static final class Shared implements ParameterResolver {
        @Override
        public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
            return parameter.getParameter().getType() == TestCluster.class;
        }

        @Override
        public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
            return context.getRoot()
                    .getStore(ExtensionContext.Namespace.GLOBAL)
                    .computeIfAbsent(TestCluster.class, _ -> start(), TestCluster.class);
        }

        private static TestCluster start() {
            try {
                return new TestCluster(Files.createTempDirectory("idgraph-server-test"), NodeSettings.defaults());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
