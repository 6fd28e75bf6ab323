package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Within one cell: spreads tenants that have outgrown their shards, fetches slices that lie outside it, and moves
 * tenants off shards that are full or hot.
 */
final class TenantPlacement {
    /** A tenant is widened once its slices pass this share of a shard. */
    private static final double SLICE_SHARE_MAX = 0.7;

    /** Spreading triples a tenant's cost, so fewer slices than this would relieve no node. */
    private static final int SLICES_FOR_LOOKUPS_MIN = 4;

    private static final double FULL_SHARE = 0.9;
    private static final double SHARE_AFTER_SHEDDING = 0.5;
    private static final int PARTS_SHED_MAX = 4;
    private static final double HOT_SHARE_OF_CORE = 0.1;

    private static final double TIMES_AVERAGE_WHEN_OUTSTANDING = 1.25;
    private static final int SHARDS_PER_MOVING_TENANT = 4;
    private static final int SLICES_GATHERED_MAX = 4;

    private final Layout layout;
    private final Cell cell;
    private final List<PlannedShard> openShards;

    /** Not those on a node that is draining: its room is about to go, and they would be harder to find a place for. */
    private final List<PlannedShard> targets;

    TenantPlacement(Layout layout, Cell cell) {
        this.cell = cell;
        openShards = cell.openShards();
        this.layout = layout;
        targets = cell.soundShards().stream()
                .filter(shard -> shard.hosts.stream().allMatch(Host::isMember))
                // A move there would stop halfway, and keep its room on every node meanwhile.
                .filter(shard -> !shard.isShortOfDisk)
                .filter(shard -> !shard.isKept)
                .toList();
    }

    /** Calls off the wishes for shards that have died before they got anything, and meets {@code partitions}. */
    void repair() {
        for (PlannedTenant tenant : List.copyOf(cell.tenants)) {
            if (headsForDeadShard(tenant)) {
                layout.changes.add(tenant.wish(tenant.presentHome, tenant.presentSlices));
            } else if (tenant.slices.size() < tenant.partitions && tenant.isMeasured()) {
                widen(tenant, tenant.partitions, shardsForPartitions(tenant), Fill.FULL);
            }
        }
    }

    /** Whether only a lack of room can be what keeps it from its {@code partitions}. */
    boolean lacksRoomForPartitions(PlannedTenant tenant) {
        return tenant.slices.size() < tenant.partitions
                && tenant.isMeasured()
                && tenant.slices.size() + shardsForPartitions(tenant).size() >= tenant.partitions;
    }

    void balance() {
        for (PlannedTenant tenant : cell.tenants) {
            if (tenant.mayMove()) {
                spread(tenant, Math.max(slicesForSize(tenant), slicesForLookups(tenant)));
            }
        }
        Weight total = openShards.stream().map(shard -> shard.contents.load()).reduce(Weight.NONE, Weight::plus);
        long allowance = Math.ceilDiv(openShards.size(), SHARDS_PER_MOVING_TENANT)
                - cell.tenants.stream().filter(tenant -> tenant.moving).count();
        for (PlannedShard shard : openShards) {
            if (allowance > 0 && isStranded(shard) && shrink(shard)) {
                allowance--;
            }
        }
        for (PlannedShard shard : cell.soundShards()) {
            if (allowance > 0 && shard.isBeingCleared && clear(shard)) {
                allowance--;
            }
        }
        for (PlannedTenant tenant : cell.tenants) {
            if (allowance > 0 && tenant.mayMove() && gather(tenant)) {
                allowance--;
            }
        }
        List<PlannedShard> crowded = cell.soundShards().stream()
                .filter(shard -> isCrowded(shard, total))
                .sorted(Comparator.comparingDouble(shard -> -shard.contents.strain()))
                .toList();
        for (PlannedShard shard : crowded) {
            if (allowance > 0 && shed(shard)) {
                allowance--;
            }
        }
    }

    /** Takes a tenant from another cell, if there is room for all of it. */
    boolean adopt(PlannedTenant tenant) {
        int count = tenant.slices.size();
        // Thinner slices may fit where these do not.
        return adopt(tenant, count) || (!tenant.isWhole() && adopt(tenant, 2 * count));
    }

    private boolean adopt(PlannedTenant tenant, int count) {
        List<PlannedShard> safe = targets.stream()
                .filter(to -> to.spansAsManyZonesAs(tenant.home))
                .toList();
        List<PlannedShard> slices = new SlicePicker(tenant, List.of(), count).pick(count, safe, Fill.AMPLE);
        if (slices.size() < count) {
            return false;
        }
        PlannedShard home = tenant.isWhole()
                ? slices.getFirst()
                : Collections.min(
                        safe,
                        Comparator.comparingDouble(
                                shard -> shard.costOf(tenant.ordering().weight())));
        return tenant.fits(home, slices, Fill.AMPLE) && layout.changes.add(tenant.wish(home, slices));
    }

    private static boolean headsForDeadShard(PlannedTenant tenant) {
        return tenant.moving
                && tenant.presentHome.leader != null
                && !tenant.presentSlices.isEmpty()
                && (tenant.home.isDead()
                        || tenant.slices.stream()
                                .anyMatch(shard -> shard.isDead() && !tenant.presentSlices.contains(shard)));
    }

    /** They need not be sound, but a node that a shard is leaving has kept no room for more. */
    private List<PlannedShard> shardsForPartitions(PlannedTenant tenant) {
        return openShards.stream()
                .filter(shard -> shard.leader != null && !tenant.slices.contains(shard))
                .filter(shard -> !shard.moving || !tenant.weight().takesMemory())
                .toList();
    }

    private boolean gather(PlannedTenant tenant) {
        if (tenant.slices.stream().allMatch(shard -> shard.cell.equals(cell))) {
            return false;
        }
        Iterator<PlannedShard> places = new SlicePicker(tenant, tenant.slices, tenant.slices.size())
                .pick(SLICES_GATHERED_MAX, targets, Fill.AMPLE)
                .iterator();
        List<PlannedShard> slices = tenant.slices.stream()
                .map(shard -> shard.cell.equals(cell) || !places.hasNext() ? shard : places.next())
                .toList();
        return !slices.equals(tenant.slices) && layout.changes.add(tenant.wish(tenant.home, slices));
    }

    private int slicesForSize(PlannedTenant tenant) {
        double shardBytes = layout.sizing.shardBytes();
        double limit = tenant.isWhole()
                ? layout.sizing.wholeTenantBytes()
                : SLICE_SHARE_MAX * shardBytes * tenant.slices.size();
        double bytes = Math.max(tenant.bytes, asMemory(tenant.slicesSize));
        return bytes <= limit ? 1 : layout.sizing.slicesFor(bytes * tenant.growthWhenSpread());
    }

    /** The memory that would fill the cell's nodes as much as this does, which may fill their heaps first. */
    private double asMemory(Weight size) {
        return size.heap() == 0
                ? size.bytes()
                : cell.members().stream()
                        .mapToDouble(host -> host.shareOf(size) * host.room)
                        .average()
                        .orElse(0);
    }

    /** Only as far as there are other nodes to take them. Writes never count: one home orders them, however many slices. */
    private int slicesForLookups(PlannedTenant tenant) {
        double core = (double) layout.settings.eventsPerCore();
        if (tenant.lookupWorkOfAReplica() <= SLICE_SHARE_MAX * core) {
            return 1;
        }
        int wanted = Math.max(SLICES_FOR_LOOKUPS_MIN, 2 * tenant.slices.size());
        return wanted * ShardEntry.REPLICAS <= cell.availableHosts().size() ? wanted : 1;
    }

    /** If that many do not fit, fewer may, or else more and thinner ones. */
    private void spread(PlannedTenant tenant, int wanted) {
        if (wanted <= tenant.slices.size()) {
            return;
        }
        // A home that has shed its slice has enough to do without one.
        List<PlannedShard> candidates = targets.stream()
                .filter(shard -> !shard.equals(tenant.home) && !tenant.slices.contains(shard))
                .toList();
        int most = tenant.slices.size() + candidates.size();
        for (int count = Math.min(wanted, most); count > tenant.slices.size(); count--) {
            if (widen(tenant, count, candidates, Fill.TIGHT)) {
                return;
            }
        }
        for (int count = wanted + 1; count <= Math.min(2 * wanted, most); count++) {
            if (widen(tenant, count, candidates, Fill.TIGHT)) {
                return;
            }
        }
    }

    private boolean widen(PlannedTenant tenant, int count, List<PlannedShard> candidates, Fill fill) {
        List<PlannedShard> added =
                new SlicePicker(tenant, tenant.slices, count).pick(count - tenant.slices.size(), candidates, fill);
        List<PlannedShard> slices =
                Stream.concat(tenant.slices.stream(), added.stream()).toList();
        return slices.size() == count && layout.changes.add(tenant.wish(tenant.home, slices));
    }

    private boolean isCrowded(PlannedShard shard, Weight total) {
        Weight load = shard.contents.load();
        double hotWork = Math.max(
                HOT_SHARE_OF_CORE * layout.settings.eventsPerCore(),
                TIMES_AVERAGE_WHEN_OUTSTANDING * total.work() / openShards.size());
        return isAbove(shard, FULL_SHARE)
                || shard.hosts.stream()
                        .anyMatch(host -> host.isAbove(Fill.AMPLE)
                                || host.effort.hot()
                                || (host.effort.mayShedWork() && load.work() > hotWork));
    }

    private boolean isAbove(PlannedShard shard, double share) {
        return shard.contents.load().bytes() > share * layout.sizing.shardBytes();
    }

    /** A full shard makes room to grow, since a tenant that grows fast would outrun one move a round. */
    private boolean shed(PlannedShard shard) {
        int most = isAbove(shard, FULL_SHARE) ? PARTS_SHED_MAX : 1;
        int moved = 0;
        while (moved < most && (moved == 0 || isAbove(shard, SHARE_AFTER_SHEDDING)) && relieve(shard)) {
            moved++;
        }
        return moved > 0;
    }

    /** Whether it has a replica that cannot stay, and that no node has room for. */
    private boolean isStranded(PlannedShard shard) {
        return layout.canSend(shard)
                && !shard.shrinking
                && layout.availableHosts.stream().allMatch(host -> host.measured)
                && shard.hosts.stream()
                        .anyMatch(host -> !host.isMember()
                                && new ReplicaTargets(layout, shard)
                                        .inPlaceOf(host)
                                        .isEmpty());
    }

    /** The nodes may have room between them for what none can take whole. No target is stranded, so nothing comes back. */
    private boolean shrink(PlannedShard shard) {
        int moved = 0;
        for (PlannedTenant.Part part : movableParts(shard)) {
            if (moved < PARTS_SHED_MAX
                    && part.weight().takesMemory()
                    && part.tenant().mayMove()) {
                moved += move(part, shard, cheapest(part, shard, _ -> true, Fill.FULL)) ? 1 : 0;
            }
        }
        return moved > 0;
    }

    private boolean clear(PlannedShard shard) {
        int moved = 0;
        for (PlannedTenant.Part part : movableParts(shard)) {
            if (moved < PARTS_SHED_MAX && part.tenant().mayMove()) {
                moved += move(part, shard, cheapest(part, shard, _ -> true, Fill.AMPLE)) ? 1 : 0;
            }
        }
        return moved > 0;
    }

    /**
     * The heaviest stays, so a giant ends up with the shard to itself and is never copied. So does the busiest of the spread
     * tenants' homes, unless it would free memory: all of a tenant stops while its home moves.
     */
    private List<PlannedTenant.Part> movableParts(PlannedShard shard) {
        Optional<PlannedTenant.Part> busiestHome = shard.parts.stream()
                .filter(part -> !part.isSlice())
                .max(Comparator.comparingDouble(part -> part.weight().work()))
                .filter(part ->
                        shard.isKept || part.weight().bytes() <= layout.floor().bytes());
        return shard.parts.stream()
                .sorted(Comparator.comparingDouble(part -> -shard.contents.strainOf(part.weight())))
                .skip(shard.isKept ? 0 : 1)
                .filter(part -> busiestHome.filter(part::equals).isEmpty())
                .filter(part -> part.tenant().mayMove()
                        && part.tenant().cell().equals(cell)
                        && part.weight().bytes() + part.weight().work() > 0)
                .toList();
    }

    /** Moves one part away. */
    private boolean relieve(PlannedShard shard) {
        List<PlannedTenant.Part> movable = movableParts(shard);
        // If a part is too large to move, so are those of about its size.
        for (int rank = 0; rank < movable.size(); rank += 1 + rank / 4) {
            PlannedTenant.Part part = movable.get(rank);
            double offer = shard.offerFor(part.weight());
            Optional<PlannedShard> target = cheapest(
                            part,
                            shard,
                            other -> other.costOf(part.weight()) < offer
                                    && isWithinSize(other, part)
                                    && (isAbove(shard, SHARE_AFTER_SHEDDING) || hasTimeToRelieve(other, shard)),
                            Fill.AMPLE)
                    .or(() -> cheapest(
                            part,
                            shard,
                            other -> makesRoom(
                                    part, shard, other, other.costOf(part.weight()) < offer ? Fill.AMPLE : Fill.TIGHT),
                            Fill.AMPLE));
            if (move(part, shard, target)) {
                return true;
            }
        }
        return false;
    }

    private boolean move(PlannedTenant.Part part, PlannedShard from, Optional<PlannedShard> target) {
        target.ifPresent(to -> layout.changes.add(part.tenant().wish(part.homeAfter(to), part.slicesAfter(from, to))));
        return target.isPresent();
    }

    private Optional<PlannedShard> cheapest(
            PlannedTenant.Part part, PlannedShard from, Predicate<PlannedShard> isWorthwhile, Fill fill) {
        return targets.stream()
                .filter(isWorthwhile)
                // Only a replica that would else be lost is worth a zone.
                .filter(to -> fill == Fill.FULL || to.spansAsManyZonesAs(from))
                .filter(to -> !to.equals(from)
                        && !(part.isSlice() && part.tenant().slices.contains(to)))
                .sorted(Comparator.comparingDouble(to -> to.costOf(part.weight())))
                .filter(to -> part.tenant().fits(part.homeAfter(to), part.slicesAfter(from, to), fill))
                .findFirst();
    }

    private static boolean hasTimeToRelieve(PlannedShard to, PlannedShard from) {
        return to.hosts.stream().anyMatch(host -> host.effort.hasTimeToSpare())
                && to.hosts.stream().allMatch(host -> host.effort.hasTimeToSpare() || from.hosts.contains(host));
    }

    private boolean isWithinSize(PlannedShard shard, PlannedTenant.Part part) {
        return shard.contents.load().bytes() + part.weight().bytes() <= FULL_SHARE * layout.sizing.shardBytes();
    }

    /** Room on a node that is running out matters more than a shard's size, and at last more than balance. */
    private static boolean makesRoom(PlannedTenant.Part part, PlannedShard from, PlannedShard to, Fill fill) {
        return part.weight().takesMemory()
                && from.hosts.stream().anyMatch(host -> host.isAbove(fill) && !host.sharesNodeWith(to.hosts));
    }
}
