package io.idgraph.control.placement;

import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.placement.Observations.Effort;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A node, while a plan is being made. */
final class Host {
    private static final double AMPLE_SHARE = 0.85;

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

    Host(NodeEntry entry, Health health, Effort effort, Cell cell) {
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
