package io.idgraph.control.placement;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ClusterView.State;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the heartbeats show at one moment, by node, shard and tenant ID. The maps are for look-up, in no order, and lack what
 * has not been heard.
 *
 * @param unlistedSizes by shard, what the tenants take that its report leaves out
 * @param members the nodes that any group's latest leader has named, which in a move may be more than the catalog lists
 */
public record Observations(
        Map<String, Health> health,
        Map<Integer, Leadership> leaders,
        Map<Integer, Footprint> shardSizes,
        Map<Integer, Usage> tenants,
        Map<Integer, Footprint> unlistedSizes,
        Map<String, Effort> efforts,
        Map<String, NodeMemory> memories,
        Set<String> members,
        MoveWatch.Delays delays) {
    public static final Observations NONE = ofNodes(Map.of(), Map.of());

    /** Who leads a shard, whether its replicas are all in place, which cannot keep up, and whether their disks refuse records. */
    public record Leadership(String node, boolean settled, List<String> laggards, boolean isShortOfDisk) {
        public Leadership(String node, boolean settled, List<String> laggards) {
            this(node, settled, laggards, false);
        }

        public Leadership(String node, boolean settled) {
            this(node, settled, List.of());
        }
    }

    /**
     * A tenant's total size, its rates, and the shards that hold its data now.
     *
     * @param homeBytes the part of its size that goes with its home, all on the heap
     * @param identifiers how many it has, or 0 if that is not known
     */
    public record Usage(
            Footprint size,
            long homeBytes,
            long identifiers,
            double eventsPerSecond,
            double lookupsPerSecond,
            List<Integer> slices) {}

    /**
     * How hard a node works.
     *
     * @param busy the share that its loop uses of the CPU that it can get
     * @param speed how much it gets done for that, where 1 is as much as any other
     * @param hot whether it is to be relieved of work now
     * @param relief what its machine is to give up for lack of CPU
     * @param starvedSeconds for how long its machine has lacked CPU lately
     */
    public record Effort(double busy, double speed, boolean hot, Relief relief, double starvedSeconds) {
        public static final Effort UNKNOWN = new Effort(0, 1, false, Relief.NONE, 0);

        /** More than a single report counts for. */
        private static final double HICCUP_SECONDS = 10;

        private static final double TIMES_STARVED_WHEN_WORSE = 1.25;

        private static final double BUSY_MAX_TO_TAKE_WORK = 0.7;
        private static final double BUSY_MIN_TO_CLEAR = 0.4;

        /** A move costs both ends, so one between two busy nodes only feeds an overload. */
        boolean hasTimeToSpare() {
            return busy < BUSY_MAX_TO_TAKE_WORK && !isStarved();
        }

        public boolean isStarved() {
            return relief != Relief.NONE;
        }

        /** Whether its machine has lately got its cores about as well as the other's, or better. */
        boolean isAsSteadyAs(Effort other) {
            return starvedSeconds <= TIMES_STARVED_WHEN_WORSE * other.starvedSeconds + HICCUP_SECONDS;
        }

        boolean mayRelieve(Effort starved, double moveSeconds) {
            return !isStarved() && starved.isWorseThan(starvedSeconds, moveSeconds);
        }

        /**
         * Whether its machine has been starved for twice that long, and for as long as a move takes on top. Work that starves
         * whoever has it is therefore passed on ever more rarely.
         */
        boolean isWorseThan(double otherSeconds, double moveSeconds) {
            return starvedSeconds >= 2 * otherSeconds + moveSeconds;
        }

        /** Whether the loop would be faster without its other work, as far as is known. */
        boolean isWorthClearing() {
            return busy >= BUSY_MIN_TO_CLEAR || busy == 0;
        }

        /** Where nothing is measured, the estimates of work must do. */
        boolean mayShedWork() {
            return hot || busy == 0;
        }
    }

    /** A node that is relieved of anything is given nothing. */
    public enum Relief {
        NONE,
        LEADERS,
        /** One from each of its loops, as well as its leaderships. */
        REPLICAS
    }

    /** Without any loads. */
    public static Observations ofNodes(Map<String, Health> health, Map<Integer, Leadership> leaders) {
        return new Observations(
                health, leaders, Map.of(), Map.of(), Map.of(), Map.of(), Map.of(), Set.of(), MoveWatch.Delays.NONE);
    }

    public Observations with(MoveWatch.Delays known) {
        return new Observations(health, leaders, shardSizes, tenants, unlistedSizes, efforts, memories, members, known);
    }

    public Observations withTenants(Map<Integer, Usage> listed, Map<Integer, Footprint> unlisted) {
        return new Observations(health, leaders, shardSizes, listed, unlisted, efforts, memories, members, delays);
    }

    public ClusterView view(Catalog catalog, @Nullable String controlLeader, List<ClusterView.NodeProblem> problems) {
        Map<String, Long> nodeBytes = new HashMap<>();
        List<ClusterView.Shard> shards = new ArrayList<>();
        for (ShardEntry shard : catalog.openShards()) {
            long bytes = bytesOf(shard.id());
            Leadership lead = leaders.get(shard.id());
            String leader = lead == null ? null : lead.node();
            shards.add(new ClusterView.Shard(shard.id(), leader, shard.replicas(), bytes));
            shard.replicas().forEach(node -> nodeBytes.merge(node, bytes, Long::sum));
        }
        List<ClusterView.Node> nodes = catalog.nodes().stream()
                .filter(node -> !node.isRetired())
                .map(node -> new ClusterView.Node(
                        node.id(),
                        node.info().url(),
                        node.info().zone(),
                        catalog.cells().ofNode(node.id()),
                        node.isActive() ? stateOf(node) : State.DRAINING,
                        stateOf(node),
                        nodeBytes.getOrDefault(node.id(), 0L),
                        node.info().levels()))
                .toList();
        ShardEntry control = catalog.group(ShardEntry.CONTROL_GROUP);
        return new ClusterView(
                nodes, shards, controlLeader, control == null ? List.of() : control.replicas(), problems);
    }

    Health healthOf(String node) {
        return health.getOrDefault(node, Health.UNHEARD);
    }

    /** Whether every node has reported, or has had the time to. */
    boolean coverAll(Catalog catalog) {
        return catalog.nodes().stream().noneMatch(node -> !node.isRetired() && healthOf(node.id()) == Health.UNHEARD);
    }

    long bytesOf(int shard) {
        return shardSizes.getOrDefault(shard, Footprint.NONE).bytes();
    }

    private State stateOf(NodeEntry node) {
        return switch (healthOf(node.id())) {
            case UP -> State.UP;
            case RECOVERING -> State.RECOVERING;
            case UNHEARD -> State.UNKNOWN;
            case LATE, DOWN, GONE -> State.DOWN;
        };
    }
}
