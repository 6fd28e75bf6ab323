package io.idgraph.cli.operations;

import io.idgraph.cli.local.TrainedClasses;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.node.NodeSettings;
import io.idgraph.server.NodeOptions;
import io.idgraph.server.NodeProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "node",
        description = {
            "Run one node in the foreground.",
            "A new cluster needs 'idgraph credentials' once, and 'idgraph init' on each of its three founders."
                    + " Beyond loopback, a node uses TLS."
        })
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node's name, for life.")
    private String id = "";

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where it keeps all its data.")
    private Path data = Path.of("");

    @Option(names = "--credentials", required = true, paramLabel = "DIR", description = "The cluster's credentials.")
    private Path credentials = Path.of("");

    @Option(
            names = "--seeds",
            required = true,
            split = ",",
            paramLabel = "ID=HOST:PORT",
            description = "Peer addresses: for a founder all three founders, and for others any running nodes.")
    private Map<String, String> seeds = new LinkedHashMap<>();

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on. Default: ${DEFAULT-VALUE}")
    private String host = "127.0.0.1";

    @Option(names = "--port", paramLabel = "PORT", description = "For the HTTP API. Default: ${DEFAULT-VALUE}")
    private int port = NodeOptions.DEFAULT_HTTP_PORT;

    @Option(names = "--peer-port", paramLabel = "PORT", description = "For other nodes. Default: ${DEFAULT-VALUE}")
    private int peerPort = NodeOptions.DEFAULT_PEER_PORT;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "Where peers reach it, if not as it listens.")
    private @Nullable String advertisedPeer;

    @Option(
            names = "--advertise-url",
            paramLabel = "URL",
            description = "Where clients reach it, if not as it listens.")
    private @Nullable String advertisedUrl;

    @Option(names = "--zone", paramLabel = "NAME", description = "A shard's replicas are kept in different zones.")
    private String zone = "";

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "What the process may use, such as 4g. Default: the machine's memory.")
    private @Nullable Long memoryBytes;

    @Option(
            names = "--loops",
            paramLabel = "N",
            description =
                    "How many threads run its shards. It can be raised, but not lowered. Default: three for every four"
                            + " cores, up to 8, with 1.5 GiB for each; on loopback, 1.")
    private @Nullable Integer loops;

    @Option(
            names = "--rebuild-after",
            paramLabel = "SECONDS",
            description = "How long a node may be gone before its replicas are rebuilt elsewhere. Default: 60")
    private @Nullable Integer rebuildAfterSeconds;

    @Option(
            names = "--events-kept",
            paramLabel = "N",
            description = "How many of a shard's newest events stay readable in the log. Default: 1000000.")
    private @Nullable Long eventsKept;

    @Option(
            names = "--audit-size",
            paramLabel = "SIZE",
            converter = ByteSize.class,
            description = "How much of its disk the audit may take before the oldest entries go. Default: 1g.")
    private @Nullable Long auditBytes;

    @Option(
            names = "--copy-profiles-up-to",
            paramLabel = "MEMBERS",
            description = "Tenants that spread from now on keep the answers for profiles of this size where lookups "
                    + "arrive. With 0 their writes cost a little less, and most lookups a hop. Default: 64")
    private @Nullable Integer copiedProfileSizeMax;

    @Option(
            names = "--sync-interval",
            paramLabel = "MS",
            description =
                    "The least time between syncs of a busy log. More saves CPU and delays acknowledgments. Default:"
                            + " ${DEFAULT-VALUE}")
    private long syncIntervalMillis = NodeSettings.defaults().replication().syncIntervalMillis();

    @Option(
            names = "--beat",
            paramLabel = "MILLIS",
            description =
                    "How long a node that takes many small writes gathers them. More saves CPU and delays acknowledgments. Default: ${DEFAULT-VALUE}")
    private long beatMillis = NodeSettings.defaults().beat().longestMillis();

    @Option(
            names = "--trust-disk",
            description = "Promise that this volume is never restored from a snapshot unless marked with"
                    + " 'idgraph mark-restored'. After a reboot the node then waits for no absent peer.")
    private boolean trustsDisk;

    @Option(
            names = "--note-dir",
            paramLabel = "DIR",
            description = "A directory on the host's tmpfs, so that a new container on this machine counts as a restart"
                    + " and not a reboot. Default: /dev/shm")
    private @Nullable Path noteDirectory;

    @Option(
            names = "--stop-delay",
            paramLabel = "SECONDS",
            description =
                    "How long to serve on after SIGTERM has failed /readyz, for a load balancer to notice. Default: 0")
    private int stopDelaySeconds;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "How long a node that rejoins a busy cluster practises on made-up traffic, before it takes"
                    + " leaderships and clients. With 0 it never does. Default: ${DEFAULT-VALUE}")
    private int warmUpSeconds = 20;

    @Option(names = "--plain-http", description = "Serve clients without TLS, as behind a proxy that ends it.")
    private boolean plainHttp;

    @Option(names = "--open-metrics", description = "Serve /metrics without a key.")
    private boolean openMetrics;

    @Override
    public Integer call() throws IOException, InterruptedException {
        forgetAddressesQuickly();
        InetAddress address = InetAddress.getAllByName(host)[0];
        NodeOptions.Builder options = NodeOptions.builder(id, data, credentials)
                .http(new InetSocketAddress(address, port))
                .peer(new InetSocketAddress(address, peerPort))
                .advertisedPeer(advertisedPeer)
                .advertisedUrl(advertisedUrl)
                .seeds(seeds)
                .zone(zone)
                .loops(loops)
                .plainHttp(plainHttp)
                .openMetrics(openMetrics)
                .settings(this::tuned);
        if (memoryBytes != null) {
            options.memoryBytes(memoryBytes);
        }
        if (noteDirectory != null) {
            options.noteDirectory(noteDirectory);
        }
        TrainedClasses.initialise();
        NodeOptions checked = options.build();
        if (warmUpSeconds < 0) {
            throw new IllegalArgumentException("--warm-up must not be negative");
        }
        var warmUp = new ScratchWarmUp(checked, Duration.ofSeconds(warmUpSeconds));
        NodeProcess node = NodeProcess.start(checked, warmUpSeconds == 0 ? null : warmUp);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> node.stop(Duration.ofSeconds(stopDelaySeconds))));
        node.awaitClose();
        return Exit.OK;
    }

    /** A replaced container keeps its name, and the JVM would dial its old address for 30 seconds. */
    private static void forgetAddressesQuickly() {
        // The JVM reads these once, at its first lookup.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    private NodeSettings tuned(NodeSettings defaults) {
        NodeSettings paced = (trustsDisk ? defaults.withTrustedDisk() : defaults)
                .withSyncIntervalMillis(syncIntervalMillis)
                .withLongestBeatMillis(beatMillis);
        NodeSettings settings = eventsKept == null ? paced : paced.withLogOf(eventsKept);
        settings = auditBytes == null ? settings : settings.withAuditBytes(auditBytes);
        settings = copiedProfileSizeMax == null ? settings : settings.withCopiedProfileSizeMax(copiedProfileSizeMax);
        return rebuildAfterSeconds == null
                ? settings
                : settings.withControl(settings.control().withRebuildAfterMillis(rebuildAfterSeconds * 1000L));
    }
}
