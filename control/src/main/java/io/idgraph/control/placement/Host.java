package io.idgraph.control.placement;

import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.platform.LoopIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node, or one loop of a large one, while a plan is being made. */
final class Host {
    private static final double AMPLE_SHARE = 0.85;

    final NodeEntry entry;
    final String machine;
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

    /** The home of a very wide tenant, which is to have this node to itself. */
    @Nullable
    PlannedShard reservedFor;

    Host(NodeEntry entry, Health health, Effort effort, Cell cell) {
        this.effort = effort;
        this.cell = cell;
        this.entry = entry;
        machine = LoopIds.nodeOf(entry.id());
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

    static boolean canHoldShard(List<Host> hosts) {
        return hosts.stream()
                        .map(host -> host.machine)
                        .distinct()
                        .limit(ShardEntry.REPLICAS)
                        .count()
                == ShardEntry.REPLICAS;
    }

    /** The candidates that are in none of the others' zones or, failing any, on none of their machines. */
    static List<Host> apartFrom(List<Host> others, List<Host> candidates) {
        List<Host> apart =
                candidates.stream().filter(host -> host.isApartFrom(others)).toList();
        return apart.isEmpty()
                ? candidates.stream()
                        .filter(host -> !host.sharesMachineWith(others))
                        .toList()
                : apart;
    }

    static Optional<Host> cheapest(Stream<Host> hosts, Weight weight) {
        return hosts.min(Comparator.comparingDouble(host -> host.replicas.costOf(weight)));
    }

    /** A node with no zone fails alone. */
    boolean isApartFrom(List<Host> others) {
        String zone = entry.info().zone();
        return !sharesMachineWith(others)
                && (zone.isEmpty() || others.stream().noneMatch(other -> zone.equals(other.zone())));
    }

    boolean sharesMachineWith(List<Host> others) {
        return others.stream().anyMatch(other -> machine.equals(other.machine));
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

    boolean isReporting() {
        return health == Health.UP || health == Health.RECOVERING;
    }

    /** Whether it may be given anything. */
    boolean isAvailable() {
        return entry.isActive() && health == Health.UP;
    }

    boolean isOverfull() {
        return !hasRoomFor(Weight.NONE);
    }

    /** For moves that are a matter of choice, which must leave room to grow. */
    boolean hasAmpleRoomFor(Weight weight) {
        return replicas.load().bytes() + weight.bytes() <= AMPLE_SHARE * Sizing.roomBytes(entry.info());
    }

    boolean hasRoomFor(Weight weight) {
        return replicas.load().bytes() + weight.bytes() <= Sizing.roomBytes(entry.info());
    }
}
