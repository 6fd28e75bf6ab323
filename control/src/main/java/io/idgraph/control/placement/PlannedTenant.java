package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Usage;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A tenant, while a plan is being made. It weighs on the shards where it is wanted, even before it has got there. */
final class PlannedTenant {
    /** An event of a spread tenant costs about three of a whole one: this much at the slices, and one at the home. */
    private static final double SLICE_WORK = 2;

    /** A lookup costs as much as some 15 events do on one replica. */
    private static final double LOOKUP_WORK = 15;

    final int partitions;
    final double bytes;
    final double rate;
    final double lookupWork;

    /** Whether the last wish has yet to come true, as far as is known. */
    boolean moving;

    PlannedShard home;
    List<PlannedShard> slices;

    private final int id;
    private final boolean measured;

    PlannedTenant(TenantRecord record, @Nullable Usage usage, PlannedShard home, List<PlannedShard> slices) {
        id = record.entry().id();
        measured = usage != null;
        partitions = record.partitions();
        bytes = usage == null ? 0 : usage.bytes();
        rate = usage == null ? 0 : usage.eventsPerSecond();
        lookupWork = usage == null ? 0 : LOOKUP_WORK * usage.lookupsPerSecond();
        moving = usage != null
                && (record.entry().home() != home.id()
                        || !Set.copyOf(usage.slices())
                                .equals(Set.copyOf(record.entry().wantedShards())));
        this.home = home;
        this.slices = slices;
    }

    /** Whether its only slice is on its home. */
    boolean isWhole() {
        return slices.size() == 1;
    }

    int slicesToCome() {
        return Math.max(partitions, slices.size());
    }

    Weight sliceWeight(int sliceCount) {
        double work = (sliceCount == 1 ? rate : SLICE_WORK * rate) + lookupWork / ShardEntry.REPLICAS;
        return new Weight(bytes / sliceCount, work / sliceCount, 1);
    }

    /** One copy of all its parts. */
    Weight weight() {
        return new Weight(bytes, sliceWeight(slices.size()).work() * slices.size() + (isWhole() ? 0 : rate), 0);
    }

    /** Whether it may be far larger than is known, as when the control leader is new. */
    boolean isUnmeasured() {
        return !measured && slices.size() > partitions;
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
        return new Part(this, new Weight(0, rate, 0), true, false);
    }

    /** What can be moved on its own: a whole tenant, or a spread one's home, or one of its slices. */
    record Part(PlannedTenant tenant, Weight weight, boolean isHome, boolean isSlice) {}
}
