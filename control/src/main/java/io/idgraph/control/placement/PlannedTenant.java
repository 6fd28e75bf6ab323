package io.idgraph.control.placement;

import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Usage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tenant, while a plan is being made. It weighs on the shards where it is wanted, even before it has got there. */
final class PlannedTenant {
    /** An event of a spread tenant costs about two of a large whole one: this much at the slices, and one at the home. */
    private static final double SLICE_WORK = 1;

    /** A lookup costs as much as some 15 events do on one replica. */
    private static final double LOOKUP_WORK = 15;

    /** Its lookup entries make a spread tenant at most about this much larger than a whole one. */
    private static final double SPREAD_GROWTH_MAX = 1.5;

    /** For an identifier of any length. Most take under 30, but one that its page has no room for takes this much. */
    private static final double LOOKUP_ENTRY_BYTES = 50;

    final int id;
    final String name;
    final int partitions;
    final double bytes;
    final double rate;
    final double lookupWork;

    /** Where its home is now, and its data. There are no such shards if its home has not reported it. */
    final PlannedShard presentHome;

    final List<PlannedShard> presentSlices;

    /** Whether the last wish has yet to come true, as far as is known. */
    boolean moving;

    PlannedShard home;
    List<PlannedShard> slices;

    /** The part of it that can be spread. The rest, such as giant profiles, stays with its home. */
    final Weight slicesSize;

    private final Weight homeSize;
    private final long identifiers;

    PlannedTenant(TenantRecord record, @Nullable Usage usage, Map<Integer, PlannedShard> shards) {
        TenantEntry entry = record.entry();
        id = entry.id();
        name = entry.name();
        partitions = record.partitions();
        bytes = usage == null ? 0 : usage.size().bytes();
        homeSize = usage == null ? Weight.NONE : Weight.of(new Footprint(usage.homeBytes(), usage.homeBytes()));
        slicesSize = usage == null ? Weight.NONE : Weight.of(usage.size()).beyond(homeSize);
        identifiers = usage == null ? 0 : usage.identifiers();
        rate = usage == null ? 0 : usage.eventsPerSecond();
        lookupWork = usage == null ? 0 : LOOKUP_WORK * usage.lookupsPerSecond();
        home = Objects.requireNonNull(shards.get(entry.wantedHome()));
        slices = entry.wantedShards().stream()
                .map(shard -> Objects.requireNonNull(shards.get(shard)))
                .toList();
        presentHome = shards.getOrDefault(entry.home(), home);
        presentSlices = usage == null
                ? List.of()
                : usage.slices().stream()
                        .map(shards::get)
                        .filter(Objects::nonNull)
                        .toList();
        moving = usage != null
                && (entry.home() != home.id() || !Set.copyOf(usage.slices()).equals(Set.copyOf(entry.wantedShards())));
    }

    /** Whether its only slice is on its home. */
    boolean isWhole() {
        return slices.size() == 1;
    }

    Weight sliceWeight(int sliceCount) {
        double work = writeWork(sliceCount) + lookupWork / ShardEntry.REPLICAS;
        Weight size = sliceCount == 1 ? slicesSize.plus(homeSize) : slicesSize.times(growthWhenSpread());
        return new Weight(size.bytes() / sliceCount, size.heap() / sliceCount, work / sliceCount, 1);
    }

    /** On the lookup thread of one slice's replica. */
    double lookupWorkOfAReplica() {
        return lookupWork / ShardEntry.REPLICAS / slices.size();
    }

    /** One copy of all its parts. */
    Weight weight() {
        Weight all = sliceWeight(slices.size()).times(slices.size()).withoutCount();
        return isWhole() ? all : all.plus(ordering().weight());
    }

    /** If not, it may be far larger than is known, as when the control leader is new. */
    boolean isMeasured() {
        return presentHome.isMeasured()
                && (presentSlices.isEmpty() ? isWhole() : presentSlices.stream().allMatch(PlannedShard::isMeasured));
    }

    boolean mayMove() {
        return !moving && isMeasured();
    }

    /** What each node would gain, or lose, if it were placed so. The slices may be only some of {@code sliceCount}. */
    Map<Host, Weight> changesFor(@Nullable PlannedShard nextHome, List<PlannedShard> nextSlices, int sliceCount) {
        Map<Host, Weight> changes = new LinkedHashMap<>();
        slices.forEach(shard -> addTo(changes, shard, sliceWeight(slices.size()).times(-1)));
        if (!isWhole()) {
            addTo(changes, home, ordering().weight().times(-1));
        }
        nextSlices.forEach(shard -> addTo(changes, shard, sliceWeight(sliceCount)));
        if (sliceCount > 1 && nextHome != null) {
            addTo(changes, nextHome, ordering().weight());
        }
        return changes;
    }

    boolean fits(PlannedShard nextHome, List<PlannedShard> nextSlices, Fill fill) {
        Map<Host, Weight> changes = changesFor(nextHome, nextSlices, nextSlices.size());
        // A change that adds nothing is welcome however full the node is.
        changes.values().removeIf(change -> !change.takesMemory());
        Map<String, Weight> byNode = new HashMap<>();
        changes.forEach((host, change) -> byNode.merge(host.node, change, Weight::plus));
        return changes.keySet().stream()
                .allMatch(host -> host.hasRoomFor(byNode.getOrDefault(host.node, Weight.NONE), fill));
    }

    Cell cell() {
        return home.cell;
    }

    void addToShards() {
        slices.forEach(shard -> shard.add(slice()));
        if (!isWhole()) {
            home.add(ordering());
        }
    }

    Change wish(PlannedShard nextHome, List<PlannedShard> nextSlices) {
        changesFor(nextHome, nextSlices, nextSlices.size())
                .forEach((host, change) -> host.lingering = host.lingering.plus(Weight.NONE.beyond(change)));
        slices.forEach(shard -> shard.remove(slice()));
        if (!isWhole()) {
            home.remove(ordering());
        }
        if (!nextHome.cell.equals(cell())) {
            cell().tenants.remove(this);
            nextHome.cell.tenants.add(this);
        }
        home = nextHome;
        slices = nextSlices;
        moving = true;
        addToShards();
        return new Change.PlacementWanted(
                id, home.id(), slices.stream().map(PlannedShard::id).toList());
    }

    private Part slice() {
        return new Part(this, sliceWeight(slices.size()), isWhole(), true);
    }

    Part ordering() {
        return new Part(this, homeSize.plus(new Weight(0, rate, 0)), true, false);
    }

    private double writeWork(int sliceCount) {
        return sliceCount == 1 ? rate : SLICE_WORK * rate;
    }

    /** By how much its lookup entries will make it larger, if it is still whole. */
    double growthWhenSpread() {
        if (presentSlices.size() != 1) {
            return 1;
        }
        return identifiers == 0
                ? SPREAD_GROWTH_MAX
                : Math.min(SPREAD_GROWTH_MAX, 1 + LOOKUP_ENTRY_BYTES * identifiers / slicesSize.bytes());
    }

    private static void addTo(Map<Host, Weight> changes, PlannedShard shard, Weight weight) {
        shard.hosts.forEach(host -> changes.merge(host, weight, Weight::plus));
    }

    /** What can be moved on its own: a whole tenant, or a spread one's home, or one of its slices. */
    record Part(PlannedTenant tenant, Weight weight, boolean isHome, boolean isSlice) {
        PlannedShard homeAfter(PlannedShard to) {
            return isHome ? to : tenant.home;
        }

        List<PlannedShard> slicesAfter(PlannedShard from, PlannedShard to) {
            return tenant.slices.stream()
                    .map(slice -> isSlice && slice.equals(from) ? to : slice)
                    .toList();
        }
    }
}
