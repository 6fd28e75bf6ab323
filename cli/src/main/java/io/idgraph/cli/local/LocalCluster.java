package io.idgraph.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.idgraph.client.IdgraphClient;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.platform.Disk;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.FileDisk;
import io.idgraph.platform.system.OwnerOnly;
import io.idgraph.platform.system.SystemLoop;
import io.idgraph.server.LoopDirectories;
import io.idgraph.server.NodeProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.input.ReversedLinesFileReader;

/** One process for each node, on loopback. All state is in the directory, so any later instance can take over. */
public final class LocalCluster implements AutoCloseable {
    public static final int FOUNDERS = 3;

    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    /** A node takes up to 28 seconds while an export reads from it, and then closes its files. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(35);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final int LOG_LINES_SHOWN = 8;

    /** The directory knows a node by its arguments, which a process lacks for the moment in which it becomes the JVM. */
    private final Map<Integer, Process> started = new ConcurrentHashMap<>();

    private final ClusterDirectory directory;
    private final Ports ports;
    private IntFunction<List<String>> jvmOptions = _ -> List.of();
    private IntFunction<List<String>> nodeOptions = _ -> List.of();
    private IntFunction<InetSocketAddress> advertised = this::peerAddress;
    private boolean detached;
    private boolean keepsKeys;
    private int size;
    private int firstNew;
    private boolean wasRestored;

    public LocalCluster(Path dir, int basePort) throws IOException {
        this.directory = new ClusterDirectory(dir);
        this.ports = new Ports(basePort);
        this.size = directory.layout().map(ClusterDirectory.LocalLayout::nodes).orElse(0);
        this.firstNew = size;
    }

    /** A cluster, not yet started, whose ports are free for this many nodes. */
    public static LocalCluster onFreePorts(Path dir, int nodes) throws IOException {
        return new LocalCluster(dir, Ports.findFree(nodes).base());
    }

    /** JVM options for each node. They override the standard ones. */
    public LocalCluster jvmOptions(IntFunction<List<String>> options) {
        this.jvmOptions = options;
        return this;
    }

    /** More arguments of {@code idgraph node} for each node. */
    public LocalCluster nodeOptions(IntFunction<List<String>> options) {
        this.nodeOptions = options;
        return this;
    }

    /** Where each node tells its peers to reach it, such as a proxy in front of {@link #peerAddress}. */
    public LocalCluster advertise(IntFunction<InetSocketAddress> address) {
        this.advertised = address;
        return this;
    }

    /** Whether the tenants' keys go on working when {@link #up} finds that the directories are copies. */
    public LocalCluster keepKeys(boolean keeps) {
        this.keepsKeys = keeps;
        return this;
    }

    /** Whether the last {@link #up} found copies, and so began a new cluster from them. */
    boolean wasRestored() {
        return wasRestored;
    }

    LocalCluster detached() {
        this.detached = true;
        return this;
    }

    /** Starts those of the first {@code nodes} that are not running, waits until they serve, and returns them. */
    public List<Integer> up(int nodes) throws IOException {
        if (nodes < FOUNDERS || nodes > Ports.NODES_MAX) {
            throw new IllegalArgumentException("a local cluster has " + FOUNDERS + " to " + Ports.NODES_MAX + " nodes");
        }
        OwnerOnly.createDirectories(directory.path());
        List<Integer> stopped;
        List<String> lacking = IntStream.range(0, size)
                .filter(node -> !hasData(node))
                .mapToObj(ClusterDirectory::nodeId)
                .toList();
        try (FileChannel lock = FileChannel.open(directory.path().resolve("up.lock"), CREATE, WRITE)) {
            lock.lock();
            stopped = IntStream.range(0, nodes).filter(this::isStopped).boxed().toList();
            requirePorts(stopped);
            if (directory.isUnused()) {
                found();
            }
            wasRestored = markIfCopied();
            firstNew = size;
            size = Math.max(size, nodes);
            directory.save(new ClusterDirectory.LocalLayout(ports.base(), size));
            for (int node : stopped) {
                start(node);
            }
        }
        if (wasRestored && !lacking.isEmpty()) {
            throw new IOException(
                    "the directories are copies, and the restore waits for those that are missing. To go on without them, run idgraph accept-loss --gone "
                            + String.join(",", lacking) + " --yes");
        }
        awaitServing(stopped.isEmpty() ? List.of(0) : stopped);
        return stopped;
    }

    /** Starts a node that {@link #up} has started before, with whatever disk it has, and does not wait. */
    public void start(int node) throws IOException {
        if (isStopped(node)) {
            Process process = NodeJvm.start(jvmOptions.apply(node), arguments(node), logFile(node), detached);
            started.put(node, process);
            Files.writeString(directory.pidFile(node), process.pid() + "\n");
        }
    }

    /** Waits until each of these nodes has joined and sees a leader for every shard. */
    public void awaitServing(List<Integer> nodes) throws IOException {
        long began = System.nanoTime();
        long deadline = began + START_TIMEOUT.toNanos();
        for (int node : nodes) {
            Readiness readiness =
                    new Readiness(url(node), ClusterDirectory.nodeId(node), node >= firstNew, adminKey(), began);
            for (var obstacle = readiness.obstacle(); obstacle.isPresent(); obstacle = readiness.obstacle()) {
                requireRunning(nodes);
                if (System.nanoTime() - deadline > 0) {
                    throw new IOException("the cluster is running but does not serve: " + obstacle.get()
                            + ". Its logs are in " + directory.path());
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        }
    }

    /** Asks a node to stop, kills it if it does not, and waits until it is gone. */
    public void stop(int node) throws IOException {
        stopAll(List.of(node), STOP_TIMEOUT);
    }

    /** Kills a node without warning, and waits until it is gone. */
    public void kill(int node) throws IOException {
        stopAll(List.of(node), Duration.ZERO);
    }

    /** Kills a node, and wipes the note that its machine keeps of the disk, as a power loss would. */
    public void reboot(int node) throws IOException {
        kill(node);
        for (Path ofLoop : new LoopDirectories(nodeDir(node)).used()) {
            try (SystemLoop loop = new SystemLoop();
                    FileDisk disk = new FileDisk(ofLoop, loop)) {
                disk.note(new byte[Disk.NOTE_BYTES]);
            }
        }
    }

    /** Stops every node and keeps the data. Returns how many were running. */
    public int down() throws IOException {
        return stopAll(IntStream.range(0, size).boxed().toList(), STOP_TIMEOUT);
    }

    @Override
    public void close() throws IOException {
        down();
    }

    public int size() {
        return size;
    }

    public Optional<ProcessHandle> process(int node) {
        Process own = started.get(node);
        return own != null && own.isAlive() ? Optional.of(own.toHandle()) : directory.process(node);
    }

    public URI url(int node) {
        return ClusterDirectory.url(ports.http(node));
    }

    public List<URI> urls() {
        return IntStream.range(0, size).mapToObj(this::url).toList();
    }

    /** Where the node listens for its peers. */
    public InetSocketAddress peerAddress(int node) {
        return new InetSocketAddress(ClusterDirectory.HOST, ports.peer(node));
    }

    public Path nodeDir(int node) {
        return directory.data(node);
    }

    public Path logFile(int node) {
        return directory.log(node);
    }

    public String adminKey() throws IOException {
        return directory.adminKey();
    }

    /** A client with the admin key. */
    public IdgraphClient client() throws IOException {
        return IdgraphClient.builder(urls(), adminKey()).build();
    }

    private boolean isStopped(int node) {
        return process(node).isEmpty();
    }

    private boolean hasData(int node) {
        String[] files = nodeDir(node).toFile().list();
        return files != null && Stream.of(files).anyMatch(name -> name.startsWith("log-"));
    }

    /**
     * One copy catches up with the others. More are a restore or a move, and every directory of the cluster is here. A mark
     * that some have already, from the operator or from an interrupted run, stands.
     */
    private boolean markIfCopied() throws IOException {
        if (!IntStream.range(0, size).allMatch(this::isStopped)) {
            return false;
        }
        var mark = new RestoreMark(UUID.randomUUID().toString(), keepsKeys, 0);
        List<Path> originals = new ArrayList<>();
        List<Path> copies = new ArrayList<>();
        int marked = 0;
        for (Path data : IntStream.range(0, size)
                .filter(this::hasData)
                .mapToObj(this::nodeDir)
                .toList()) {
            RestoreMark found = NodeProcess.markOf(data);
            if (found == null) {
                (NodeProcess.isCopy(data) ? copies : originals).add(data);
            } else {
                mark = found;
                marked++;
            }
        }
        if (copies.isEmpty() || copies.size() + marked < 2) {
            return false;
        }
        // The copies come last, so that one is left to show that this was interrupted.
        for (Path data : Stream.concat(originals.stream(), copies.stream()).toList()) {
            NodeProcess.markRestored(data, mark);
        }
        return true;
    }

    private void found() throws IOException {
        ClusterCredentials.create(directory.path());
        for (int node = 0; node < FOUNDERS; node++) {
            NodeProcess.format(nodeDir(node));
        }
    }

    private void requirePorts(List<Integer> stopped) throws IOException {
        List<URI> running = directory.runningUrls();
        if (!running.isEmpty() && directory.layout().orElseThrow().port() != ports.base()) {
            throw new IOException("the cluster is running on other ports, such as " + running.getFirst());
        }
        for (int node : stopped) {
            // A node that has just been killed may not have let go yet.
            if (!await(() -> ports.areFree(node), Duration.ofSeconds(3))) {
                throw new IOException("port " + ports.http(node) + " or " + ports.peer(node)
                        + " is in use. Stop what holds it, or give another --port");
            }
        }
    }

    private List<String> arguments(int node) {
        String seeds = IntStream.range(0, FOUNDERS)
                .mapToObj(founder -> ClusterDirectory.nodeId(founder) + "=" + advertisedText(founder))
                .collect(Collectors.joining(","));
        List<String> arguments = new ArrayList<>(List.of("--data", nodeDir(node).toString()));
        arguments.addAll(List.of(
                "--id=" + ClusterDirectory.nodeId(node),
                "--credentials=" + directory.path(),
                "--port=" + ports.http(node),
                "--peer-port=" + ports.peer(node),
                "--advertise=" + advertisedText(node),
                "--memory=" + NodeJvm.machineMemoryMebibytes() / FOUNDERS + "m",
                "--seeds=" + seeds));
        arguments.addAll(nodeOptions.apply(node));
        return arguments;
    }

    private String advertisedText(int node) {
        InetSocketAddress address = advertised.apply(node);
        return address.getHostString() + ":" + address.getPort();
    }

    private void requireRunning(List<Integer> nodes) throws IOException {
        for (int node : nodes) {
            if (isStopped(node)) {
                try (var log =
                        ReversedLinesFileReader.builder().setPath(logFile(node)).get()) {
                    throw new IOException(ClusterDirectory.nodeId(node) + " has stopped. " + logFile(node) + " ends:\n"
                            + log.toString(LOG_LINES_SHOWN).strip());
                }
            }
        }
    }

    private int stopAll(List<Integer> nodes, Duration grace) throws IOException {
        List<Integer> running = nodes.stream().filter(node -> !isStopped(node)).toList();
        BooleanSupplier allGone = () -> running.stream().allMatch(this::isStopped);
        if (grace.isPositive()) {
            running.forEach(node -> process(node).ifPresent(ProcessHandle::destroy));
            await(allGone, grace);
        }
        running.forEach(node -> process(node).ifPresent(ProcessHandle::destroyForcibly));
        if (!await(allGone, STOP_TIMEOUT)) {
            throw new IOException("a node in " + directory.path() + " could not be killed");
        }
        // A dying process loses its arguments a moment before its ports and its lock on the data.
        await(() -> running.stream().allMatch(ports::areFree), STOP_TIMEOUT);
        for (int node : nodes) {
            Files.deleteIfExists(directory.pidFile(node));
        }
        return running.size();
    }

    private static boolean await(BooleanSupplier condition, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }
}
