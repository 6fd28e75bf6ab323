package io.idgraph.server;

import com.sun.management.OperatingSystemMXBean;
import io.idgraph.cluster.NodeSettings;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.LoopIds;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to run one node. Bad values raise an {@link IllegalArgumentException} whose message is meant for the user.
 *
 * @param advertisedPeer where other nodes reach this one, as {@code host:port}
 * @param advertisedUrl where clients reach it
 * @param seeds node IDs and their peer addresses: for a founder the three founders, for others any nodes of the cluster
 * @param memoryBytes the memory that the whole process may use
 * @param loops how many loops share that memory and the cores
 * @param pollInterval how long a steady stream of lookups may be left to gather
 * @param https whether the HTTP listener uses TLS
 * @param openMetrics whether {@code /metrics} may be read without the admin key
 */
public record NodeOptions(
        String id,
        Path dataDirectory,
        Path credentialsDirectory,
        InetSocketAddress http,
        InetSocketAddress peer,
        String advertisedPeer,
        String advertisedUrl,
        Map<String, String> seeds,
        String zone,
        long memoryBytes,
        int loops,
        Duration pollInterval,
        boolean https,
        boolean openMetrics,
        NodeSettings settings) {

    public static final int DEFAULT_HTTP_PORT = 7400;
    public static final int DEFAULT_PEER_PORT = 8400;
    public static final Duration DEFAULT_POLL_INTERVAL = Duration.ofMillis(2);

    private static final long POLL_INTERVAL_MILLIS_MAX = 10;

    private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final long MEMORY_BYTES_MIN = 128 << 20;
    private static final long JVM_BYTES_PER_LOOP = 512 << 20;

    /** A loop needs as much again for parsing, the network and the disk, and for the collector. */
    private static final int CORES_PER_LOOP = 2;

    private static final long MEMORY_BYTES_PER_LOOP = 3L << 30;

    public NodeOptions {
        checkNode(id, advertisedPeer);
        check(!seeds.isEmpty(), "a node needs seeds: the three founders, or any node of a running cluster");
        seeds.forEach(NodeOptions::checkNode);
        check(
                !seeds.containsKey(id) || seeds.size() == 3,
                "a node that is among its own seeds is a founder, and needs exactly the three founders as seeds");
        check(advertisedUrl.matches("https?://[^\\s/]+\\S*"), "the advertised URL must start with http:// or https://");
        check(loops >= 1 && loops <= LoopIds.LOOPS_MAX, "a node has 1 to " + LoopIds.LOOPS_MAX + " loops");
        check(
                memoryBytes >= MEMORY_BYTES_MIN * loops,
                "this node needs at least " + (MEMORY_BYTES_MIN >> 20) * loops + " MiB of memory");
        check(
                !pollInterval.isNegative() && pollInterval.toMillis() <= POLL_INTERVAL_MILLIS_MAX,
                "the poll interval must be 0 to " + POLL_INTERVAL_MILLIS_MAX + " ms");
        seeds = Map.copyOf(seeds);
    }

    public static Builder builder(String id, Path dataDirectory, Path credentialsDirectory) {
        return new Builder(id, dataDirectory, credentialsDirectory);
    }

    /** Whether each loop also listens by itself, on the ports after the node's. Behind a proxy nobody would get there. */
    boolean hasLoopPorts() {
        return loops > 1 && advertisedUrl.endsWith(":" + http.getPort()) && advertisedUrl.startsWith("https") == https;
    }

    InetSocketAddress httpOfLoop(int index) {
        return new InetSocketAddress(http.getAddress(), http.getPort() + 1 + index);
    }

    NodeInfo infoOfLoop(int index) {
        String endpoint = hasLoopPorts()
                ? advertisedUrl.substring(0, advertisedUrl.lastIndexOf(':') + 1)
                        + httpOfLoop(index).getPort()
                : advertisedUrl;
        int cores = Math.max(1, Runtime.getRuntime().availableProcessors() / loops);
        long share = memoryBytes / loops;
        // Tables may fill four fifths of this. On a small node the last fifth would not hold the JVM.
        long usableBytes = Math.clamp((share - JVM_BYTES_PER_LOOP) / 4 * 5, share / 2, share);
        return new NodeInfo(
                LoopIds.of(id, index), advertisedPeer, advertisedUrl, zone, cores, usableBytes, endpoint, loops);
    }

    static int loopsFor(int cores, long memoryBytes) {
        return Math.clamp(Math.min(cores / CORES_PER_LOOP, memoryBytes / MEMORY_BYTES_PER_LOOP), 1, LoopIds.LOOPS_MAX);
    }

    private static void checkNode(String id, String address) {
        check(NODE_ID.matcher(id).matches(), "the node ID '" + id + "' must match " + NODE_ID);
        check(address.matches("\\S+:\\d{1,5}"), "the address of " + id + " must be host:port, not '" + address + "'");
    }

    private static void check(boolean valid, String message) {
        if (!valid) {
            throw new IllegalArgumentException(message);
        }
    }

    /** By default a node listens on loopback, advertises what it listens on, and may use the machine's memory. */
    public static final class Builder {
        private final String id;
        private final Path dataDirectory;
        private final Path credentialsDirectory;
        private InetSocketAddress http = new InetSocketAddress(InetAddress.getLoopbackAddress(), DEFAULT_HTTP_PORT);
        private InetSocketAddress peer = new InetSocketAddress(InetAddress.getLoopbackAddress(), DEFAULT_PEER_PORT);
        private @Nullable String advertisedPeer;
        private @Nullable String advertisedUrl;
        private Map<String, String> seeds = Map.of();
        private String zone = "";
        private @Nullable Long memoryBytes;
        private @Nullable Integer loops;
        private Duration pollInterval = DEFAULT_POLL_INTERVAL;
        private boolean plainHttp;
        private boolean openMetrics;
        private NodeSettings settings = NodeSettings.defaults();

        private Builder(String id, Path dataDirectory, Path credentialsDirectory) {
            this.id = id;
            this.dataDirectory = dataDirectory;
            this.credentialsDirectory = credentialsDirectory;
        }

        public Builder http(InetSocketAddress address) {
            http = address;
            return this;
        }

        public Builder peer(InetSocketAddress address) {
            peer = address;
            return this;
        }

        public Builder advertisedPeer(@Nullable String hostAndPort) {
            advertisedPeer = hostAndPort;
            return this;
        }

        public Builder advertisedUrl(@Nullable String url) {
            advertisedUrl = url;
            return this;
        }

        public Builder seeds(Map<String, String> addressesById) {
            seeds = addressesById;
            return this;
        }

        public Builder zone(String name) {
            zone = name;
            return this;
        }

        public Builder memoryBytes(long bytes) {
            memoryBytes = bytes;
            return this;
        }

        /** By default, as many as the directory has had. A new node that has the machine to itself fills it. */
        public Builder loops(@Nullable Integer count) {
            loops = count;
            return this;
        }

        public Builder pollInterval(Duration interval) {
            pollInterval = interval;
            return this;
        }

        /** Goes without TLS even beyond loopback, as behind a proxy that ends TLS. Traffic between nodes keeps it. */
        public Builder plainHttp(boolean plain) {
            plainHttp = plain;
            return this;
        }

        public Builder openMetrics(boolean open) {
            openMetrics = open;
            return this;
        }

        public Builder settings(UnaryOperator<NodeSettings> change) {
            settings = change.apply(settings);
            return this;
        }

        public NodeOptions build() {
            check(!http.isUnresolved(), "unknown host " + http.getHostString());
            check(!peer.isUnresolved(), "unknown host " + peer.getHostString());
            boolean https = !plainHttp && !http.getAddress().isLoopbackAddress();
            String peerAddress = advertisedPeer != null ? advertisedPeer : ownPeerAddress();
            String url =
                    advertisedUrl != null ? advertisedUrl : (https ? "https://" : "http://") + httpAddress(peerAddress);
            long memory = memoryBytes != null
                    ? memoryBytes
                    : ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                            .getTotalMemorySize();
            return new NodeOptions(
                    id,
                    dataDirectory,
                    credentialsDirectory,
                    http,
                    peer,
                    peerAddress,
                    url,
                    seeds,
                    zone,
                    memory,
                    loopCount(memory),
                    pollInterval,
                    https,
                    openMetrics,
                    settings);
        }

        /** More loops would each get less memory than the present ones may hold, so only an operator adds any. */
        private int loopCount(long memory) {
            int stored = storedLoops();
            if (loops != null) {
                check(
                        stored == 0 || loops >= stored,
                        dataDirectory + " holds the data of " + stored
                                + " loops, and needs as many. They can share any number of cores");
                return loops;
            }
            boolean sharesMachine = memoryBytes != null
                    || http.getPort() != DEFAULT_HTTP_PORT
                    || peer.getAddress().isLoopbackAddress();
            return stored > 0
                    ? stored
                    : sharesMachine ? 1 : loopsFor(Runtime.getRuntime().availableProcessors(), memory);
        }

        private int storedLoops() {
            try {
                return LoopDirectories.count(dataDirectory);
            } catch (IOException e) {
                throw new IllegalArgumentException("cannot read " + dataDirectory + ": " + e, e);
            }
        }

        /** Nobody can dial a wildcard, but a founder's seeds say where it is. */
        private String ownPeerAddress() {
            if (!peer.getAddress().isAnyLocalAddress()) {
                return NetUtil.toSocketAddressString(peer.getHostString(), peer.getPort());
            }
            check(
                    seeds.containsKey(id),
                    "a node that listens for peers on every interface needs an advertised peer address");
            return seeds.getOrDefault(id, "");
        }

        private String httpAddress(String peerAddress) {
            return http.getAddress().isAnyLocalAddress()
                    ? peerAddress.substring(0, peerAddress.lastIndexOf(':') + 1) + http.getPort()
                    : NetUtil.toSocketAddressString(http.getHostString(), http.getPort());
        }
    }
}
