package io.idgraph.control.placement;

import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.platform.LoopIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop of a node, while a plan is being made. */
final class Host {
    /** Two replicas of one shard differ in size by about this share of a node. */
    private static final double SLACK = 0.02;

    final NodeEntry entry;
    final String node;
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

    /** Whether a copy to it has lately failed to end, or would for lack of CPU. */
    boolean shunned;

    /** The shard that this loop is kept for, by {@link BusyHomes}. */
    @Nullable
    PlannedShard keptFor;

    private final @Nullable NodeMemory memory;
    private final double heapRoom;

    /** The memory of the whole node. Any loop may fill it. */
    final double room;

    /** All of the node's, this one included. */
    private final List<Host> loops;

    Host(NodeEntry entry, Health health, Effort effort, @Nullable NodeMemory memory, Cell cell, List<Host> loops) {
        this.loops = loops;
        this.memory = memory;
        measured = memory != null;
        heapRoom = memory == null ? Double.POSITIVE_INFINITY : Math.max(1, memory.heapBytesMax() / Fill.LIMIT.share);
        this.effort = effort;
        this.cell = cell;
        this.entry = entry;
        node = LoopIds.nodeOf(entry.id());
        this.health = health;
        int slots = Sizing.slots(entry.info());
        room = Sizing.roomBytes(entry.info());
        capacity = new Weight(room / entry.info().loops(), slots * effort.speed(), 1);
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

    /** For a move that has to be made: the candidates that have lately been starved least, and of those the ones kept for no home. */
    static List<Host> preferred(List<Host> candidates) {
        Effort steadiest = candidates.stream()
                .map(host -> host.effort)
                .min(Comparator.comparingDouble(Effort::starvedSeconds))
                .orElse(Effort.UNKNOWN);
        List<Host> steady = candidates.stream()
                .filter(host -> host.effort.isAsSteadyAs(steadiest))
                .toList();
        List<Host> free = steady.stream().filter(host -> host.keptFor == null).toList();
        return free.isEmpty() ? steady : free;
    }

    static Optional<Host> cheapest(Stream<Host> hosts, Weight weight) {
        return hosts.min(Comparator.comparingDouble(host -> host.replicas.costOf(weight)));
    }

    /** A node with no zone fails alone. */
    boolean isApartFrom(List<Host> others) {
        String zone = entry.info().zone();
        return !sharesNodeWith(others)
                && (zone.isEmpty() || others.stream().noneMatch(other -> zone.equals(other.zone())));
    }

    boolean sharesNodeWith(List<Host> others) {
        for (Host other : others) {
            if (node.equals(other.node)) {
                return true;
            }
        }
        return false;
    }

    /** The first loop stands for its node where machines are counted. */
    boolean isFirstLoop() {
        return LoopIds.isFirst(id());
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

    /** Whether it may be given something of the other's in a move that need not be made. */
    boolean welcomesWorkOf(Host other) {
        return keptFor == null && effort.isAsSteadyAs(other.effort);
    }

    boolean needsRelief() {
        return effort.isStarved() && entry.isActive() && isReporting();
    }

    /** To be called once {@link #held} is complete. A replica here may be far larger than its leader's. */
    void noteUnexplainedMemory() {
        Weight unexplained =
                memory == null ? Weight.NONE : Weight.of(memory.used()).beyond(held);
        if (shareOf(unexplained) > SLACK / loops.size()) {
            lingering = lingering.plus(unexplained);
        }
    }

    /** The share of its room that the node will fill once every wish has come true. */
    double fullness() {
        return fullnessWith(Weight.NONE);
    }

    double fullnessWith(Weight weight) {
        return shareOf(ofNode(loop -> loop.replicas.load()).plus(weight));
    }

    double shareHeld() {
        return shareOf(ofNode(loop -> loop.held));
    }

    boolean isNodeMeasured() {
        return loops.stream().allMatch(loop -> loop.measured || loop.entry.isRetired());
    }

    /** The most that it may fill on the way there, if it is given this too. */
    double peakWith(Weight weight) {
        return shareOf(ofNode(loop -> loop.replicas.load().plus(loop.lingering)).plus(weight));
    }

    /** Whether it is about that full, or is going to be. */
    boolean reaches(double share) {
        return Math.max(fullness(), shareHeld()) + SLACK >= share;
    }

    boolean isAbove(Fill fill) {
        return fullness() > fill.share;
    }

    /** One that is away cannot say what it holds, so the sizes of its shards must do, if those are known. */
    boolean hasRoomFor(Weight weight, Fill fill) {
        return loops.stream().allMatch(Host::isKnown) && peakWith(weight) <= fill.share;
    }

    double shareOf(Weight weight) {
        return Math.max(weight.bytes() / room, weight.heap() / heapRoom);
    }

    private boolean isKnown() {
        return measured
                || (!isReporting() && shards.stream().allMatch(shard -> shard.isMeasured() || !shard.entry.open()));
    }

    private Weight ofNode(Function<Host, Weight> ofLoop) {
        Weight total = Weight.NONE;
        for (Host loop : loops) {
            total = total.plus(ofLoop.apply(loop));
        }
        return total;
    }
}
