package io.idgraph.control.placement;

import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Effort;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node, while a plan is being made. */
final class Host {
    /** Two replicas of one shard differ in size by about this share of a node. */
    private static final double SLACK = 0.02;

    final NodeEntry entry;
    final Health health;
    final Effort effort;
    final Cell cell;
    final Weight capacity;
    final Bin replicas;
    final Bin leaders;

    /** The groups that are here or on their way here. */
    final List<PlannedShard> shards = new ArrayList<>();

    /** How many copies it is receiving, and how many it is sending as a leader. */
    int receiving;

    int sending;

    /** What the leaders of the shards that are here now say that they take. */
    Weight held = Weight.NONE;

    /** Memory that no wish accounts for: data that has yet to leave, and whatever else the node says that it holds. */
    Weight lingering = Weight.NONE;

    /** False while it holds, or is being sent, an unknown amount. */
    boolean measured;

    /** Whether a copy to it has lately failed to end. */
    boolean shunned;

    private final @Nullable NodeMemory memory;
    private final double heapRoom;

    Host(NodeEntry entry, Health health, Effort effort, @Nullable NodeMemory memory, Cell cell) {
        this.memory = memory;
        measured = memory != null;
        heapRoom = memory == null ? Double.POSITIVE_INFINITY : Math.max(1, memory.heapBytesMax() / Fill.LIMIT.share);
        this.effort = effort;
        this.cell = cell;
        this.entry = entry;
        this.health = health;
        int slots = Sizing.slots(entry.info());
        capacity = new Weight(Sizing.roomBytes(entry.info()), slots * effort.speed(), 1);
        replicas = new Bin(capacity);
        leaders = new Bin(capacity);
    }

    /** Counts no further than a shard could use. */
    static int zoneCount(List<Host> hosts) {
        List<Host> apart = new ArrayList<>();
        for (Host host : hosts) {
            if (apart.size() < ShardEntry.REPLICAS && host.isApartFrom(apart)) {
                apart.add(host);
            }
        }
        return apart.size();
    }

    /** The candidates that are in none of the others' zones, or all of them if there is no such candidate. */
    static List<Host> apartFrom(List<Host> others, List<Host> candidates) {
        List<Host> apart =
                candidates.stream().filter(host -> host.isApartFrom(others)).toList();
        return apart.isEmpty() ? candidates : apart;
    }

    static Optional<Host> cheapest(Stream<Host> hosts, Weight weight) {
        return hosts.min(Comparator.comparingDouble(host -> host.replicas.costOf(weight)));
    }

    /** A node with no zone fails alone. */
    boolean isApartFrom(List<Host> others) {
        String zone = entry.info().zone();
        return zone.isEmpty()
                || others.stream()
                        .noneMatch(other -> zone.equals(other.entry.info().zone()));
    }

    String id() {
        return entry.id();
    }

    String zone() {
        return entry.info().zone();
    }

    /** Whether it counts towards the size of its cell. */
    boolean isMember() {
        return entry.isActive() && health != Health.GONE;
    }

    /** Whether its replicas are to be rebuilt without it. */
    boolean isLost() {
        return health == Health.GONE || (health == Health.DOWN && !entry.isActive());
    }

    boolean isReporting() {
        return health == Health.UP || health == Health.RECOVERING;
    }

    /** Whether it may be given anything. */
    boolean isAvailable() {
        return entry.isActive() && health == Health.UP;
    }

    /** To be called once {@link #held} is complete. A replica here may be far larger than its leader's. */
    void noteUnexplainedMemory() {
        Weight unexplained =
                memory == null ? Weight.NONE : Weight.of(memory.used()).beyond(held);
        if (shareOf(unexplained) > SLACK) {
            lingering = lingering.plus(unexplained);
        }
    }

    /** The share of its room that it will fill once every wish has come true. */
    double fullness() {
        return shareOf(replicas.load());
    }

    /** The most that it may fill on the way there, if it is given this too. */
    double peakWith(Weight weight) {
        return shareOf(replicas.load().plus(lingering).plus(weight));
    }

    /** Whether it is about that full, or is going to be. */
    boolean reaches(double share) {
        return Math.max(fullness(), shareOf(held)) + SLACK >= share;
    }

    boolean isAbove(Fill fill) {
        return fullness() > fill.share;
    }

    /** One that is away cannot say what it holds, so the sizes of its shards must do, if those are known. */
    boolean hasRoomFor(Weight weight, Fill fill) {
        boolean isKnown = measured
                || (!isReporting() && shards.stream().allMatch(shard -> shard.isMeasured() || !shard.entry.open()));
        return isKnown && peakWith(weight) <= fill.share;
    }

    /** A change that adds nothing is welcome however full the node is. */
    boolean canGrowBy(Weight change, Fill fill) {
        return !change.takesMemory() || hasRoomFor(change, fill);
    }

    double shareOf(Weight weight) {
        return Math.max(weight.bytes() / capacity.bytes(), weight.heap() / heapRoom);
    }
}
