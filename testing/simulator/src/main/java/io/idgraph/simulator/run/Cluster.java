package io.idgraph.simulator.run;

import io.idgraph.control.Control;
import io.idgraph.node.Node;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Group;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The nodes of one run, and a view of their health that none of them has. */
public final class Cluster {
    public static final int FOUNDERS = 3;
    public static final String ARCHIVE = "/archive";

    private static final double CLOCK_DRIFT_MAX = 0.01;
    private static final long WATCH_MILLIS = 50;
    private static final long RESTART_MILLIS = 500;
    private static final long LAG_MILLIS_MAX = 1_500;

    private final World world;
    private final Observer observer;
    private final NodeSettings settings;
    private final int loopsMax;
    private final LeaderWatch leaderWatch;
    private final IdentityWatch identityWatch;
    private final Map<String, String> founders = new TreeMap<>();
    private final SortedMap<String, SimulatedNode> nodes = new TreeMap<>();
    private final SortedSet<String> leaving = new TreeSet<>();
    private final SortedSet<String> destroyed = new TreeSet<>();
    private final SortedSet<Integer> groupsSeen = new TreeSet<>();

    /** Formats the founders' disks and starts every node. */
    public Cluster(World world, Observer observer, NodeSettings settings, int size, int loopsMax) {
        this.loopsMax = loopsMax;
        this.world = world;
        this.observer = observer;
        this.settings = settings;
        this.leaderWatch = new LeaderWatch(world, observer);
        this.identityWatch = new IdentityWatch(observer);
        world.network()
                .watchDeliveries(message -> identityWatch.delivered(node(message.from()), node(message.to()), message));
        world.network().requireAddresses();
        world.onTaskFailure(this::taskFailed);
        for (int i = 0; i < size; i++) {
            Machine machine = addNode().machine();
            if (i < FOUNDERS) {
                founders.put(machine.name(), machine.address());
                format(world, machine);
            }
        }
        nodes.values().forEach(SimulatedNode::start);
        watchForGroups();
    }

    /** Running nodes with the default settings. The watches would cost a run of a thousand more than the nodes do. */
    public static List<SimulatedNode> unwatched(World world, Observer observer, int size, int zones) {
        world.network().requireAddresses();
        Map<String, String> founders = new TreeMap<>();
        List<SimulatedNode> nodes = new ArrayList<>();
        for (int i = 0; i < size; i++) {
            Machine machine = world.addMachine("node-" + i);
            nodes.add(new SimulatedNode(world, observer, machine, founders, NodeSettings.defaults(), 1));
            nodes.getLast().zone = "zone-" + i % zones;
            if (i < FOUNDERS) {
                founders.put(machine.name(), machine.address());
                format(world, machine);
            }
        }
        nodes.forEach(SimulatedNode::start);
        return nodes;
    }

    /** In two of any seven seeds in a row, nodes run up to three loops, and may have another number after a restart. */
    public static int loopsMaxOf(long seed) {
        return Math.floorMod(seed, 7) == 0 || Math.floorMod(seed, 7) == 4 ? 3 : 1;
    }

    /** A group must be known before all its replicas stop answering, or the cluster would pass for whole without it. */
    private void watchForGroups() {
        nodes().forEach(node -> node.groups().stream()
                .filter(group -> group.leader() != null)
                .forEach(group -> groupsSeen.add(group.id())));
        nodes().forEach(node -> node.groups().forEach(this::requireVotersApart));
        leaderWatch.look(nodes());
        nodes().forEach(identityWatch::look);
        world.schedule(WATCH_MILLIS, this::watchForGroups);
    }

    private void requireVotersApart(Group group) {
        if (LoopIds.nodesOf(group.voters()).size() < group.voters().size()) {
            observer.fail(
                    "a promise was broken: one machine has two votes in group " + group.id() + ": " + group.voters(),
                    null);
        }
        if (group.isLeader()
                && LoopIds.nodesOf(group.members()).size() < group.members().size()) {
            observer.fail(
                    "a promise was broken: group " + group.id() + " moves within a machine: " + group.members(), null);
        }
    }

    /** Empties every disk, and prepares the founders' for a new cluster. No node may be running. */
    public void foundAgain() {
        nodes().forEach(node -> node.changeDisk(Drive::wipe));
        founders.keySet().forEach(founder -> format(world, node(founder).machine()));
        forgetGroups();
    }

    private static void format(World world, Machine founder) {
        world.await(Control.format(founder.start().disk()), 1_000);
        founder.kill();
    }

    /** A restore takes away the groups that were founded after its backup. */
    public void forgetGroups() {
        groupsSeen.clear();
    }

    /** A new machine, not yet started. */
    public SimulatedNode addNode() {
        Machine machine = world.addMachine("node-" + nodes.size());
        machine.setClockRate(1 + world.random().nextDouble(-CLOCK_DRIFT_MAX, CLOCK_DRIFT_MAX));
        var node = new SimulatedNode(world, observer, machine, founders, settings, loopsMax);
        nodes.put(node.name(), node);
        return node;
    }

    /** By its own name, or that of one of its loops. */
    public SimulatedNode node(String name) {
        return nodes.computeIfAbsent(LoopIds.nodeOf(name), unknown -> {
            throw new IllegalArgumentException("no node is named " + unknown);
        });
    }

    /** Every node whose machine still exists. */
    public List<SimulatedNode> nodes() {
        return nodes.values().stream()
                .filter(node -> !destroyed.contains(node.name()))
                .toList();
    }

    /** The nodes that nobody has tried to remove. */
    public List<SimulatedNode> members() {
        return nodes().stream().filter(node -> !leaving.contains(node.name())).toList();
    }

    /** Whether its disk may still be as {@code init} left it. */
    public boolean isYetToFound(SimulatedNode node) {
        return node.isFounder() && !identityWatch.hasSeen(node);
    }

    public int nodesEverAdded() {
        return nodes.size();
    }

    public void markLeaving(SimulatedNode node) {
        leaving.add(node.name());
    }

    public void takeBack(SimulatedNode node) {
        leaving.remove(node.name());
    }

    public void destroy(SimulatedNode node) {
        node.losePower();
        destroyed.add(node.name());
    }

    public List<String> destroyed() {
        return List.copyOf(destroyed);
    }

    public void restart(SimulatedNode node) {
        if (!destroyed.contains(node.name())) {
            node.start();
        }
    }

    /** One element for each replica that believes it leads, so busy nodes come up more often. */
    public List<SimulatedNode> leaders() {
        List<SimulatedNode> leaders = new ArrayList<>();
        nodes().forEach(node -> node.groups().stream().filter(Group::isLeader).forEach(_ -> leaders.add(node)));
        return leaders;
    }

    /** Why some group is short of a settled leader and three answering voters, or null if none is. */
    public @Nullable String ailment() {
        return ailment(false);
    }

    public boolean listsProblem(String kind) {
        return nodes().stream()
                .flatMap(node -> node.peekAll(Node::problems).flatMap(List::stream))
                .anyMatch(problem -> problem.kind().equals(kind));
    }

    public boolean hasEveryLeader() {
        return lacksNoGroup(nodes().stream()
                .flatMap(node -> node.groups().stream())
                .filter(Group::isLeader)
                .map(Group::id)
                .toList());
    }

    /** A new shard may elect a leader just as it is given up. */
    private boolean lacksNoGroup(Collection<Integer> present) {
        return groupsSeen.stream()
                .allMatch(id -> present.contains(id) || nodes().stream().anyMatch(node -> node.hasGivenUpEmpty(id)));
    }

    /** Whether every group has a leader and at least three voters, all answering. Replicas may be moving. */
    public boolean canLoseAnyNode() {
        return ailment(true) == null;
    }

    private @Nullable String ailment(boolean mayBeMoving) {
        SortedMap<Integer, SortedMap<String, Group>> groups = new TreeMap<>();
        for (SimulatedNode node : nodes()) {
            node.groupsByLoop()
                    .forEach(
                            (loop, own) -> own.forEach(group -> groups.computeIfAbsent(group.id(), _ -> new TreeMap<>())
                                    .put(loop, group)));
        }
        // A shard that lost a founder before its first election holds nothing, and another is made in its stead.
        groups.forEach((id, replicas) -> {
            if (replicas.values().stream().anyMatch(group -> group.leader() != null)) {
                groupsSeen.add(id);
            }
        });
        groups.keySet().retainAll(groupsSeen);
        for (var entry : groups.entrySet()) {
            var replicas = entry.getValue();
            List<Group> leaders =
                    replicas.values().stream().filter(Group::isLeader).toList();
            if (leaders.size() != 1) {
                return "a group has no single leader: " + entry.getKey() + " answers on " + replicas.keySet();
            }
            Group leader = leaders.getFirst();
            boolean hasVoters = mayBeMoving ? leader.voters().size() >= FOUNDERS : leader.isSettled();
            if (!hasVoters || !replicas.keySet().containsAll(leader.voters())) {
                return "a group is not settled: " + entry.getKey() + " is led by " + leader.leader() + ", has voters "
                        + leader.voters() + " and answers on " + replicas.keySet();
            }
            for (var replica : replicas.entrySet()) {
                boolean counts = !mayBeMoving || leader.voters().contains(replica.getKey());
                if (counts && replica.getValue().stalenessMillis() > LAG_MILLIS_MAX) {
                    return "a replica lags or lingers: " + entry.getKey() + " on " + replica.getKey();
                }
            }
        }

        return !groups.isEmpty() && lacksNoGroup(groups.keySet())
                ? null
                : "a group answers nowhere: of " + groupsSeen + " only " + groups.keySet() + " do";
    }

    private void taskFailed(Machine machine, RuntimeException failure) {
        SimulatedNode node = node(machine.name());
        if (!observer.isExcused(node.name(), failure)) {
            observer.fail("a node stopped on " + failure, failure);
        }
        observer.trace(() -> node.name() + " stops itself: " + failure);
        observer.count("a node stopped because of its disk", 1);
        node.dropCalls();
        world.schedule(RESTART_MILLIS, () -> restart(node));
    }
}
