package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.Control;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three whole nodes in a simulated world, with calls that wait for their answer. */
public final class TestCluster {
    static final NodeSettings TINY = new NodeSettings(
            ReplicationSettings.tiny(), ControlSettings.defaults(), ShardSettings.tiny(), GroupCommit.Settings.DEFAULT);
    static final long CALL_MILLIS = 8_000;

    final World world;
    private final NodeSettings settings;
    private final ToLongFunction<String> memoryOf;
    private final ToIntFunction<String> loopsOf;
    private final Function<String, Levels> levelsOf;
    private final Map<String, Node> nodes = new TreeMap<>();
    private final List<Machine> joiners = new ArrayList<>();
    private final Map<String, String> seeds = new TreeMap<>();

    TestCluster(NodeSettings settings) {
        this(settings, 4L << 30);
    }

    TestCluster(NodeSettings settings, long memoryBytes) {
        this(settings, memoryBytes, 3);
    }

    TestCluster(NodeSettings settings, long memoryBytes, int nodeCount) {
        this(settings, memoryBytes, nodeCount, _ -> 1);
    }

    TestCluster(NodeSettings settings, long memoryBytes, int nodeCount, ToIntFunction<String> loopsOf) {
        this(settings, _ -> memoryBytes, nodeCount, loopsOf);
    }

    TestCluster(NodeSettings settings, ToLongFunction<String> memoryOf, int nodeCount, ToIntFunction<String> loopsOf) {
        this(1, settings, memoryOf, nodeCount, loopsOf, _ -> Levels.OF_THIS_RELEASE);
    }

    TestCluster(
            long seed,
            NodeSettings settings,
            ToLongFunction<String> memoryOf,
            int nodeCount,
            ToIntFunction<String> loopsOf,
            Function<String, Levels> levelsOf) {
        world = new World(seed);
        this.levelsOf = levelsOf;
        this.loopsOf = loopsOf;
        this.settings = settings;
        this.memoryOf = memoryOf;
        for (int i = 0; i < 3; i++) {
            Machine machine = world.addMachine("n" + i);
            world.await(Control.format(machine.start().disk()), CALL_MILLIS);
            machine.kill();
            seeds.put(machine.name(), machine.address());
        }
        IntStream.range(3, nodeCount).forEach(i -> joiners.add(world.addMachine("n" + i)));
        startStopped();
    }

    public static Event link(long ts, String... identifiers) {
        return new Event(Op.LINK, null, ts, identifiers(identifiers));
    }

    public static Event operator(Op op, String id, long ts, String... identifiers) {
        return new Event(op, id, ts, identifiers(identifiers));
    }

    public static List<Identifier> identifiers(String... texts) {
        return Stream.of(texts).map(Identifier::of).toList();
    }

    List<Machine> nodeMachines() {
        return Stream.concat(seeds.keySet().stream().map(world::machine), joiners.stream())
                .toList();
    }

    Administration administration(String node) {
        return nodes.get(node).administration();
    }

    long graphBytes(String node) {
        return nodes.get(node).loads().stream().mapToLong(ShardLoad::bytes).sum();
    }

    void startStopped() {
        startStoppedWithoutWaiting();
        assertThat(world.runUntil(() -> nodes.values().stream().allMatch(Node::isReady), 60_000))
                .isTrue();
    }

    /** The node hears nothing more of these groups. */
    void starve(String node, IntPredicate groups) {
        starve(node::equals, groups);
    }

    void starve(Predicate<String> starved, IntPredicate groups) {
        world.network()
                .setFilter(sent -> !starved.test(sent.to())
                        || sent.lane() != Network.Lane.REPLICATION
                        || !groups.test(Envelope.decode(sent.bytes()).group()));
    }

    void startStoppedWithoutWaiting() {
        nodeMachines().stream().filter(machine -> !machine.isRunning()).forEach(machine -> start(machine.name()));
    }

    void start(String node) {
        Machine machine = world.machine(node);
        var self = new NodeInfo(
                node, machine.address(), "http://" + node, "", 1, memoryOf.applyAsLong(node), 1, levelsOf.apply(node));
        var siblings = new Siblings();
        int loops = loopsOf.applyAsInt(node);
        try {
            for (int i = 0; i < loops; i++) {
                nodes.put(
                        LoopIds.of(node, i),
                        new Node(machine.loop(i).start(), self.loop(i, loops), seeds, settings, siblings));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    IdentityService service(String node) {
        return nodes.get(node).service();
    }

    <T> T call(String node, Function<IdentityService, CompletableFuture<T>> call) {
        return world.await(call.apply(service(node)), CALL_MILLIS);
    }

    /** Why the call failed, or null if it did not. */
    Failure failureOf(String node, Function<IdentityService, CompletableFuture<?>> call) {
        return call(
                node,
                service -> call.apply(service)
                        .handle((_, thrown) -> thrown == null
                                ? null
                                : ServiceException.of(thrown).failure()));
    }

    TenantEntry put(String name, int partitions) {
        var change = new PolicyChange(null, null, null, null, null, partitions);
        call("n0", service -> service.putTenant(name, change));
        return call("n0", service -> service.tenant(name));
    }

    Outcomes write(String node, TenantEntry tenant, Event... events) {
        return call(node, service -> service.write(tenant, "", EventBatch.of(List.of(events))));
    }

    Resolution resolve(String node, TenantEntry tenant, long atLeast, String... identifiers) {
        return call(node, service -> service.read(tenant, Query.resolve(identifiers(identifiers), true), atLeast));
    }

    List<LogEntry> log(String node, TenantEntry tenant, long after, int limit) {
        return call(node, service -> service.log(tenant, after, limit));
    }

    /** Asks for a move, as the planner would. */
    void wish(TenantEntry tenant, int to, List<Integer> slices) {
        wish(new Change.PlacementWanted(tenant.id(), to, slices));
    }

    void wish(Change... wishes) {
        String leader =
                nodes.get("n1").replicas().group(ShardEntry.CONTROL_GROUP).leader();
        byte[] entry =
                new ByteWriter().u8(1).list(List.of(wishes), Change::writeTo).toBytes();
        world.await(nodes.get(leader).replicas().group(ShardEntry.CONTROL_GROUP).propose(entry), CALL_MILLIS);
    }

    /** Moves the home alone, and waits until every node's directory shows it. */
    void moveHome(TenantEntry tenant, int to, List<Integer> slices) {
        wish(tenant, to, slices);
        assertThat(world.runUntil(
                        () -> nodes.keySet().stream()
                                .allMatch(node -> administration(node)
                                                .cachedTenant(tenant.name())
                                                .home()
                                        == to),
                        120_000))
                .isTrue();
    }

    Node node(String name) {
        return nodes.get(name);
    }

    RecoveryProgress recover(TenantEntry tenant, boolean discard) {
        return recover(tenant, discard ? RecoveryRequest.DISCARD : RecoveryRequest.EXACT);
    }

    RecoveryProgress recover(TenantEntry tenant, RecoveryRequest request) {
        RecoveryProgress progress;
        do {
            progress = call("n1", service -> service.recover(tenant, request));
        } while (!progress.done());
        return progress;
    }

    /** Waits until three nodes report a tenant that is set aside, or until none does. */
    void awaitSetAside(boolean reported) {
        assertThat(world.runUntil(
                        () -> nodes.values().stream()
                                        .filter(node -> node.problems().stream()
                                                .anyMatch(problem ->
                                                        problem.kind().equals("tenant_set_aside")))
                                        .count()
                                == (reported ? 3 : 0),
                        30_000))
                .isTrue();
    }

    /** For tests that need it to stay: a new cluster's leaderships are still being evened out. */
    String lastingLeaderOfHome(TenantEntry tenant) {
        world.runFor(10_000);
        return leaderOfHome(tenant);
    }

    String leaderOfHome(TenantEntry tenant) {
        int home = call("n0", service -> service.describe(tenant)).home();
        return nodes.get("n0").replicas().group(home).leader();
    }
}
