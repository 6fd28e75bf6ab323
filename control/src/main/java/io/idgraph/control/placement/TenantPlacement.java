package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Within one cell: spreads tenants that have outgrown their shards, fetches slices that lie outside it, and moves
 * tenants off shards that are full or hot.
 */
final class TenantPlacement {
    /** As shares of a shard: a tenant is widened once its slices pass the first, and until they are at the second. */
    private static final double SLICE_SHARE_MAX = 0.7;

    private static final double SLICE_SHARE_AFTER_WIDENING = 0.5;

    /** Spreading triples a tenant's cost, so fewer slices than this would relieve no node. */
    private static final int SLICES_FOR_LOAD_MIN = 4;

    private static final double FULL_SHARE = 0.9;
    private static final double HOT_SHARE_OF_CORE = 0.1;
    private static final double WIDE_SHARE_OF_CORE = 0.2;
    private static final double BUSY_SHARE_OF_CORE = 0.02;

    private static final double TIMES_AVERAGE_WHEN_OUTSTANDING = 1.25;
    private static final int SHARDS_PER_MOVING_TENANT = 4;
    private static final int SLICES_GATHERED_MAX = 4;

    private final Layout layout;
    private final Cell cell;
    private final List<PlannedShard> openShards;
    private final List<PlannedShard> soundShards;

    TenantPlacement(Layout layout, Cell cell) {
        this.cell = cell;
        openShards = cell.openShards();
        this.layout = layout;
        soundShards = cell.soundShards();
    }

    void meetPartitions() {
        for (PlannedTenant tenant : cell.tenants) {
            if (tenant.slices.size() < tenant.partitions && tenant.partitions <= openShards.size()) {
                widen(tenant, tenant.partitions, openShards, (_, _) -> true);
            }
        }
    }

    void balance() {

        for (PlannedTenant tenant : cell.tenants) {
            if (!tenant.moving) {
                spread(tenant, Math.max(slicesForSize(tenant), slicesForLoad(tenant)));
            }
        }
        Weight total = openShards.stream().map(shard -> shard.contents.load()).reduce(Weight.NONE, Weight::plus);
        long allowance = Math.ceilDiv(openShards.size(), SHARDS_PER_MOVING_TENANT)
                - cell.tenants.stream().filter(tenant -> tenant.moving).count();
        for (PlannedTenant tenant : cell.tenants) {
            if (allowance > 0 && !tenant.moving && gather(tenant)) {
                allowance--;
            }
        }
        List<PlannedShard> crowded = soundShards.stream()
                .filter(shard -> isCrowded(shard, total))
                .sorted(Comparator.comparingDouble(shard -> -shard.contents.strain()))
                .toList();
        for (PlannedShard shard : crowded) {
            if (allowance > 0 && relieve(shard)) {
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
        List<PlannedShard> slices = new SlicePicker(tenant, count)
                .pick(
                        count,
                        soundShards.stream().filter(shard -> !isWideHome(shard)).toList(),
                        Host::hasAmpleRoomFor);
        if (slices.size() < count) {
            return false;
        }
        PlannedShard home = tenant.isWhole()
                ? slices.getFirst()
                : Collections.min(
                        soundShards,
                        Comparator.comparingDouble(
                                shard -> shard.costOf(tenant.ordering().weight())));
        layout.changes.add(tenant.wish(home, slices));
        return true;
    }

    private boolean gather(PlannedTenant tenant) {
        if (tenant.slices.stream().allMatch(shard -> shard.cell.equals(cell))) {
            return false;
        }
        Iterator<PlannedShard> places = new SlicePicker(tenant, tenant.slices.size())
                .pick(SLICES_GATHERED_MAX, soundShards, Host::hasAmpleRoomFor)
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
        return tenant.bytes <= limit ? 1 : (int) Math.ceil(tenant.bytes / (SLICE_SHARE_AFTER_WIDENING * shardBytes));
    }

    /** Only as far as there are other nodes to take the work. */
    private int slicesForLoad(PlannedTenant tenant) {
        double core = (double) layout.settings.eventsPerCore();
        if (tenant.sliceWeight(tenant.slices.size()).work() <= SLICE_SHARE_MAX * core) {
            return 1;
        }
        int wanted = Math.max(SLICES_FOR_LOAD_MIN, 2 * tenant.slices.size());
        return wanted * ShardEntry.REPLICAS <= cell.availableHosts().size() ? wanted : 1;
    }

    /** A home that has shed its slice has enough to do without one. */
    private void spread(PlannedTenant tenant, int count) {
        if (count > tenant.slices.size()) {
            widen(
                    tenant,
                    count,
                    soundShards.stream()
                            .filter(shard -> !shard.equals(tenant.home))
                            .toList(),
                    Host::hasRoomFor);
        }
    }

    private void widen(
            PlannedTenant tenant, int count, List<PlannedShard> candidates, BiPredicate<Host, Weight> hasRoom) {
        List<PlannedShard> added =
                new SlicePicker(tenant, count).pick(count - tenant.slices.size(), candidates, hasRoom);
        if (!added.isEmpty()) {
            layout.changes.add(tenant.wish(
                    tenant.home,
                    Stream.concat(tenant.slices.stream(), added.stream()).toList()));
        }
    }

    private boolean isCrowded(PlannedShard shard, Weight total) {
        double hotWork = Math.max(
                HOT_SHARE_OF_CORE * layout.settings.eventsPerCore(),
                TIMES_AVERAGE_WHEN_OUTSTANDING * total.work() / openShards.size());
        return isFull(shard)
                || shard.hosts.stream()
                        .anyMatch(host -> host.effort.hot()
                                || (host.effort.mayShedWork()
                                        && shard.contents.load().work() > hotWork));
    }

    /** A wide tenant is only as fast as its home, which is therefore worth clearing by slow moves, and keeping clear. */
    private boolean isWideHome(PlannedShard shard) {
        double wideWork = WIDE_SHARE_OF_CORE * layout.settings.eventsPerCore();
        return shard.leaderWork > wideWork
                && shard.parts.stream()
                        .anyMatch(part -> !part.isSlice() && part.weight().work() > wideWork);
    }

    private boolean isFull(PlannedShard shard) {
        return shard.contents.load().bytes() > FULL_SHARE * layout.sizing.shardBytes()
                || shard.hosts.stream().anyMatch(host -> !host.hasAmpleRoomFor(Weight.NONE));
    }

    /** Moves one part away. The heaviest stays, so a giant ends up with the shard to itself and is never copied. */
    private boolean relieve(PlannedShard shard) {
        boolean isPressing = isWideHome(shard) || isFull(shard);
        List<PlannedTenant.Part> movable = shard.parts.stream()
                .sorted(Comparator.comparingDouble(part -> -shard.contents.strainOf(part.weight())))
                .skip(1)
                .filter(part -> !part.tenant().moving
                        && part.tenant().cell().equals(cell)
                        && (isPressing || movesQuickly(part))
                        && part.weight().bytes() + part.weight().work() > 0)
                .toList();
        // If a part is too large to move, so are those of about its size.
        for (int rank = 0; rank < movable.size(); rank += 1 + rank / 4) {
            PlannedTenant.Part part = movable.get(rank);
            double offer = shard.offerFor(part.weight());
            PlannedShard target = soundShards.stream()
                    .filter(other -> other.costOf(part.weight()) < offer)
                    .filter(other -> canTake(other, part))
                    .min(Comparator.comparingDouble(other -> other.costOf(part.weight())))
                    .orElse(null);
            if (target != null) {
                move(part, shard, target);
                return true;
            }
        }
        return false;
    }

    /** A move goes in the pauses between its tenant's writes, so that of a busy tenant holds them up for minutes. */
    private boolean movesQuickly(PlannedTenant.Part part) {
        return part.weight().bytes() <= Sizing.QUICK_MOVE_BYTES
                && part.tenant().ordering().weight().work() <= BUSY_SHARE_OF_CORE * layout.settings.eventsPerCore();
    }

    private boolean canTake(PlannedShard shard, PlannedTenant.Part part) {
        return shard.contents.load().bytes() + part.weight().bytes() <= FULL_SHARE * layout.sizing.shardBytes()
                && shard.hasAmpleRoomFor(part.weight())
                && !isWideHome(shard)
                && !(part.isSlice() && part.tenant().slices.contains(shard));
    }

    private void move(PlannedTenant.Part part, PlannedShard from, PlannedShard to) {
        PlannedTenant tenant = part.tenant();
        List<PlannedShard> slices = tenant.slices.stream()
                .map(slice -> part.isSlice() && slice.equals(from) ? to : slice)
                .toList();
        layout.changes.add(tenant.wish(part.isHome() ? to : tenant.home, slices));
    }
}
