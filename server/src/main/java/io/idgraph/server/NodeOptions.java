package io.idgraph.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.system.FileDisk;
import io.netty.util.NetUtil;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to run one node. Bad values raise an {@link IllegalArgumentException} whose message is meant for the user.
 *
 * @param noteDirectory where in memory it notes how far its log is synced
 * @param advertisedPeer where other nodes reach this one, as {@code host:port}
 * @param advertisedUrl where clients reach it
 * @param seeds node IDs and their peer addresses: for a founder the three founders, for others any nodes of the cluster
 * @param memoryBytes the memory that the whole process may use
 * @param loops the least number of loops to run. A node never runs fewer than it has before
 * @param https whether the HTTP listener uses TLS
 * @param openMetrics whether {@code /metrics} may be read without the admin key
 */
public record NodeOptions(
        String id,
        Path dataDirectory,
        Path credentialsDirectory,
        Path noteDirectory,
        InetSocketAddress http,
        InetSocketAddress peer,
        String advertisedPeer,
        String advertisedUrl,
        Map<String, String> seeds,
        String zone,
        long memoryBytes,
        int loops,
        boolean https,
        boolean openMetrics,
        NodeSettings settings) {

    public static final int DEFAULT_HTTP_PORT = 7400;
    public static final int DEFAULT_PEER_PORT = 8400;

    private static final Pattern NODE_ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final long MEMORY_BYTES_MIN = 128 << 20;

    /** Loops take half of a node's CPU, but are not equally busy. See journal/large-machines.md. */
    private static final double LOOPS_PER_CORE = 0.75;

    private static final long MEMORY_BYTES_PER_LOOP = 3L << 29;
    private static final int USUAL_LOOPS_MAX = 8;

    public NodeOptions {
        checkNode(id, advertisedPeer);
        check(!seeds.isEmpty(), "a node needs seeds: the three founders, or any node of a running cluster");
        seeds.forEach(NodeOptions::checkNode);
        check(
                !seeds.containsKey(id) || seeds.size() == 3,
                "a node that is among its own seeds is a founder, and needs exactly the three founders as seeds");
        check(advertisedUrl.matches("https?://[^\\s/]+\\S*"), "the advertised URL must start with http:// or https://");
        check(memoryBytes >= MEMORY_BYTES_MIN, "a node needs at least " + (MEMORY_BYTES_MIN >> 20) + " MiB of memory");
        check(loops >= 1 && loops <= LoopIds.LOOPS_MAX, "a node runs 1 to " + LoopIds.LOOPS_MAX + " loops");
        seeds = Map.copyOf(seeds);
    }

    public static Builder builder(String id, Path dataDirectory, Path credentialsDirectory) {
        return new Builder(id, dataDirectory, credentialsDirectory);
    }

    static int loopsFor(int cores, long memoryBytes) {
        return Math.clamp(
                Math.min(Math.round(cores * LOOPS_PER_CORE), memoryBytes / MEMORY_BYTES_PER_LOOP), 1, USUAL_LOOPS_MAX);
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
        private Path noteDirectory = FileDisk.SHARED_MEMORY;
        private long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        private @Nullable Integer loops;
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

        public Builder noteDirectory(Path directory) {
            noteDirectory = directory;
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

        /** Null lets the number follow the machine. */
        public Builder loops(@Nullable Integer count) {
            loops = count;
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
            return new NodeOptions(
                    id,
                    dataDirectory,
                    credentialsDirectory,
                    noteDirectory,
                    http,
                    peer,
                    peerAddress,
                    url,
                    seeds,
                    zone,
                    memoryBytes,
                    loops != null ? loops : usualLoops(),
                    https,
                    openMetrics,
                    settings);
        }

        /** A node on loopback shares its machine's cores with its peers, unless it has been told how many are its own. */
        private int usualLoops() {
            String statedCores = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("ActiveProcessorCount")
                    .getValue();
            return peer.getAddress().isLoopbackAddress() && Integer.parseInt(statedCores) <= 0
                    ? 1
                    : loopsFor(Runtime.getRuntime().availableProcessors(), memoryBytes);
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
