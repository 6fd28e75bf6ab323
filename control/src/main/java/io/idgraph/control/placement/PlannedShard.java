package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;

/** A shard or the control group, while a plan is being made. */
final class PlannedShard {
    /** Even nodes matter most, but even shards are what keeps them so when replicas and leaders move. */
    private static final double SHARD_IMPORTANCE = 0.5;

    final ShardEntry entry;
    final @Nullable Host leader;

    /** Means nothing for the control group, which may be anywhere. */
    final Cell cell;

    /** Where its replicas are wanted. */
    final List<Host> hosts = new ArrayList<>();

    /** The parts of tenants that are here or on their way here, and their total. */
    final List<PlannedTenant.Part> parts = new ArrayList<>();

    final Bin contents = new Bin(new Weight(1, 1, 1));

    /** The part of that total which is of tenants too small and idle to be moved. */
    Weight rest = Weight.NONE;

    /** What each replica will weigh on its node. */
    Weight weight = Weight.NONE;

    /** What its leader says that it takes, if that has been heard. */
    final @Nullable Weight reported;

    /** Whether it still has data of a tenant that is moving. */
    boolean shrinking;

    /** The work of ordering events and answering lookups, which falls on the leader. */
    double leaderWork;

    boolean moving;

    /** Whether {@link BusyHomes} keeps it for a tenant's home. */
    boolean isKept;

    /** Whether all else is to leave it and its loops. */
    boolean isBeingCleared;

    /** How many of the nodes that have it now are down. */
    int silentReplicas;

    /** The nodes whose replicas cannot keep up with its writes. */
    final List<String> laggards;

    final boolean isShortOfDisk;

    private final boolean settled;

    PlannedShard(
            ShardEntry entry,
            Cell cell,
            @Nullable Host leader,
            Observations.@Nullable Leadership lead,
            @Nullable Weight reported) {
        this.cell = cell;
        this.reported = reported;
        this.entry = entry;
        this.leader = leader;
        settled = lead != null && lead.settled();
        laggards = lead == null ? List.of() : lead.laggards();
        isShortOfDisk = lead != null && lead.isShortOfDisk();
        moving = entry.isMoving();
    }

    int id() {
        return entry.id();
    }

    boolean takesTenants() {
        return entry.open() && id() != ShardEntry.CONTROL_GROUP;
    }

    /** Whether it can afford a move that is not a repair. */
    boolean isSound() {
        return leader != null
                && isMeasured()
                && settled
                && !moving
                && hosts.stream().allMatch(host -> host.health == Health.UP);
    }

    /** A starved node is soon behind, and will not catch up until it has been relieved. */
    boolean isSoundWithout(Host leaving) {
        if (!leaving.needsRelief()) {
            return isSound();
        }
        return leader != null && !moving && hostsWithout(leaving).stream().allMatch(host -> host.health == Health.UP);
    }

    boolean isMeasured() {
        return reported != null;
    }

    /** Not merely between two leaders. */
    boolean isDead() {
        return leader == null && silentReplicas > ShardEntry.REPLICAS / 2;
    }

    /** What a new replica may weigh before the tenants that are leaving have left. */
    Weight copyWeight() {
        return reported == null ? weight : weight.atLeast(reported);
    }

    List<Host> hostsWithout(Host leaving) {
        return hosts.stream().filter(host -> !host.equals(leaving)).toList();
    }

    /** No need is great enough to put two replicas on one machine, even during a move. */
    boolean mayMoveTo(Host to) {
        return !to.sharesNodeWith(hosts);
    }

    boolean isAtHome(Host host) {
        return id() == ShardEntry.CONTROL_GROUP || host.cell.equals(cell);
    }

    boolean spansAsManyZonesAs(PlannedShard other) {
        return Host.zoneCount(hosts) >= Host.zoneCount(other.hosts);
    }

    boolean hasHostAbove(Fill fill) {
        return hosts.stream().anyMatch(host -> host.isAbove(fill));
    }

    List<Host> hostsWith(Host leaving, Host arriving) {
        return hosts.stream()
                .map(host -> host.equals(leaving) ? arriving : host)
                .toList();
    }

    void add(PlannedTenant.Part part) {
        parts.add(part);
        contents.add(part.weight());
        weight = weight.plus(part.weight().withoutCount());
        hosts.forEach(host -> host.replicas.add(part.weight().withoutCount()));
    }

    /** For the tenants that are not among its parts, once all those have been added. */
    void addRest(int tenantsInAll, Weight size) {
        rest = size;
        contents.add(size.plus(new Weight(0, 0, tenantsInAll - contents.load().count())));
    }

    boolean hasTenants() {
        return !parts.isEmpty() || contents.load().count() > 0;
    }

    void remove(PlannedTenant.Part part) {
        parts.remove(part);
        contents.remove(part.weight());
        weight = weight.minus(part.weight().withoutCount());
        hosts.forEach(host -> host.replicas.remove(part.weight().withoutCount()));
    }

    /** The strain that a tenant's part would add, here and on this shard's nodes. */
    double costOf(Weight part) {
        return strainBy(Bin::costOf, part);
    }

    double offerFor(Weight part) {
        return strainBy(Bin::offerFor, part);
    }

    private double strainBy(ToDoubleBiFunction<Bin, Weight> measure, Weight part) {
        double strain = SHARD_IMPORTANCE * measure.applyAsDouble(contents, part);
        for (Host host : hosts) {
            strain += measure.applyAsDouble(host.replicas, part.withoutCount());
        }
        return strain;
    }
}
