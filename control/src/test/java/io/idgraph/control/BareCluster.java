package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Censuses;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.identity.ClusterId;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.platform.Loop;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Simulated nodes with a real control plane and real replication, whose shards hold nothing. */
final class BareCluster {
    static final int FOUNDERS = 3;
    static final long CALL_MILLIS = 8_000;

    final World world;

    /** What every node reports for the shards it leads. */
    final List<ShardLoad> loads = new ArrayList<>();

    UnaryOperator<String> zoneOf = _ -> "";

    private final Map<String, Control> controls = new TreeMap<>();
    private final Map<String, ReplicaHost> hosts = new TreeMap<>();
    private final Map<String, Loop> loops = new TreeMap<>();

    BareCluster(long seed) {
        world = new World(seed);
        world.network().requireAddresses();
        for (int i = 0; i < FOUNDERS; i++) {
            Machine founder = world.addMachine("n" + i);
            world.await(Control.format(founder.start().disk()), CALL_MILLIS);
            founder.kill();
        }
    }

    /** Starts every node of the first {@code size} that is not running, and waits until all are up. */
    BareCluster up(int size) {
        for (int i = 0; i < size; i++) {
            if (i == world.machines().size()) {
                world.addMachine("n" + i);
            }
            if (!world.machine("n" + i).isRunning()) {
                start("n" + i);
            }
        }
        assertThat(world.runUntil(
                        () -> controls.values().stream()
                                .allMatch(control -> control.health().isReady()
                                        && control.directory().censuses().open() == null),
                        60_000))
                .isTrue();
        awaitView("n0", 60_000, view -> count(view, ClusterView.State.UP) == size);
        return this;
    }

    /** Founders are given each other as seeds, and the others only the second founder. */
    void start(String node) {
        start(
                node,
                world.machines().indexOf(world.machine(node)) < FOUNDERS ? List.of("n0", "n1", "n2") : List.of("n1"));
    }

    void start(String node, List<String> seedNames) {
        Machine machine = world.machine(node);
        Platform platform = machine.start();
        Map<String, String> seeds = new TreeMap<>();
        seedNames.forEach(seed -> seeds.put(seed, world.machine(seed).address()));
        var calls = new Calls(platform);
        var self = new NodeInfo(node, machine.address(), "http://" + node, zoneOf.apply(node), 1, 4L << 30);
        var control = new Control(platform, calls, self, seeds, ControlSettings.defaults());
        var host = new ReplicaHost(
                platform,
                ReplicationSettings.tiny(),
                group -> group == ShardEntry.CONTROL_GROUP ? control.newMachine() : new EmptyMachine());
        control.start(
                host,
                new GroupCalls(platform.loop(), calls, host, control.directory()::nodesOf),
                wanted ->
                        loads.stream().filter(load -> wanted.test(load.shard())).toList());
        host.start();
        platform.loop().every(200, () -> forgoArchive(control.directory(), platform.loop()));
        platform.loop().every(200, () -> endCensus(control.directory().censuses(), platform.loop()));
        controls.put(node, control);
        hosts.put(node, host);
        loops.put(node, platform.loop());
    }

    /** Stops the nodes, and gives what puts copies of their disks back. */
    Runnable backUp(List<String> nodes, boolean asSnapshots) {
        nodes.forEach(node -> world.machine(node).kill());
        List<Drive.Image> images =
                nodes.stream().map(node -> world.machine(node).drive().copy()).toList();
        return () -> {
            for (int i = 0; i < nodes.size(); i++) {
                Machine machine = world.machine(nodes.get(i));
                machine.losePower();
                machine.drive().restore(images.get(i), asSnapshots);
            }
        };
    }

    /** Stops the node if it runs. */
    void mark(String node, RestoreMark mark) {
        Machine machine = world.machine(node);
        machine.kill();
        world.await(Control.markRestored(machine.start().disk(), mark, 1), CALL_MILLIS);
        machine.kill();
    }

    void markAndStart(List<String> nodes, String token) {
        nodes.forEach(node -> mark(node, new RestoreMark(token, true, 0)));
        nodes.forEach(this::start);
    }

    /** Waits until these nodes are up in one cluster, in which every shard has a leader. */
    ClusterView awaitServing(List<String> nodes) {
        ClusterView view = awaitView(
                nodes.getFirst(),
                60_000,
                seen -> count(seen, ClusterView.State.UP) == nodes.size()
                        && seen.shards().stream().allMatch(shard -> shard.leader() != null));
        assertThat(nodes).extracting(this::idOf).containsOnly(idOf(nodes.getFirst()));
        return view;
    }

    /** Commits changes that the planner might have made. */
    void wish(List<Change> wishes) {
        world.await(propose(wishes), CALL_MILLIS);
    }

    CompletableFuture<?> propose(List<Change> wishes) {
        Group leader =
                hosts.get(ask("n0", Administration::cluster).controlLeader()).group(ShardEntry.CONTROL_GROUP);
        return leader.propose(
                new ByteWriter().u8(1).list(wishes, Change::writeTo).toBytes());
    }

    ClusterId idOf(String node) {
        return control(node).identity().cluster();
    }

    String problemsOf(String node) {
        return control(node).problems().toString();
    }

    /** What the judge says in a handshake with the peer, or null if it lets that in. */
    PeerScreen.Objection objection(String judge, String peer) {
        return control(judge)
                .screen()
                .objectionTo(peer, new ByteReader(control(peer).screen().describeSelf()), false);
    }

    Control control(String node) {
        return controls.get(node);
    }

    Replicas replicas(String node) {
        return hosts.get(node);
    }

    List<Group> groupsOn(String node) {
        return List.copyOf(hosts.get(node).groups());
    }

    <T> T ask(String node, Function<Administration, CompletableFuture<T>> call) {
        return world.await(call.apply(control(node).administration()), CALL_MILLIS);
    }

    /** Why the call failed, or null if it did not. */
    Failure failureOf(String node, Function<Administration, CompletableFuture<?>> call) {
        return ask(
                node,
                admin -> call.apply(admin)
                        .handle((_, thrown) -> thrown == null
                                ? null
                                : ServiceException.of(thrown).failure()));
    }

    TenantEntry ensureTenant(String node, String name, int partitions) {
        return ask(
                node,
                _ -> control(node)
                        .directory()
                        .ensureTenant(name, deadline(node))
                        .thenCompose(tenant -> control(node).directory().widen(tenant, partitions, deadline(node))));
    }

    long deadline(String node) {
        return loops.get(node).millis() + CALL_MILLIS - 1_000;
    }

    ClusterView awaitView(String node, long limitMillis, Predicate<ClusterView> condition) {
        long end = world.millis() + limitMillis;
        ClusterView view = ask(node, Administration::cluster);
        while (!condition.test(view)) {
            assertThat(world.millis()).as("time, with the cluster at %s", view).isLessThan(end);
            world.runFor(250);
            view = ask(node, Administration::cluster);
        }
        return view;
    }

    static long count(ClusterView view, ClusterView.State state) {
        return view.nodes().stream().filter(node -> node.state() == state).count();
    }

    static long replicasOn(ClusterView view, String node) {
        return view.shards().stream()
                .filter(shard -> shard.replicas().contains(node))
                .count();
    }

    /** The shards hold nothing, so there is nothing to ask them. */
    private static void endCensus(Censuses censuses, Loop loop) {
        OpenCensus open = censuses.open();
        if (open != null && censuses.isTakenHere()) {
            Futures.detach(censuses.end(
                    new CensusResult(open.number(), List.of(), List.of(), false, 0), loop.millis() + 1_000));
        }
    }

    /** As the operator's {@code backup off} after a cold restore, without which no tenant serves. */
    private static void forgoArchive(Directory directory, Loop loop) {
        BackupCatalog backups = directory.backups();
        if (backups.awaitsSetting() && directory.censuses().isTakenHere()) {
            Futures.detach(
                    backups.turnOff(backups.setting(), BackupSetting.NONE, TimeLimit.NONE, loop.millis() + 1_000));
        }
    }

    private static final class EmptyMachine implements StateMachine {
        @Override
        public Object apply(byte[] entry) {
            return null;
        }

        @Override
        public Snapshot snapshot() {
            return new Snapshot() {
                @Override
                public byte[] next() {
                    return null;
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void restore(byte[] chunk) {}

        @Override
        public void start(Group group) {}

        @Override
        public void leadershipChanged(boolean leading) {}

        @Override
        public void close() {}
    }
}
