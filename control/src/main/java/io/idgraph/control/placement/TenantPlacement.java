package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Spreads tenants that have outgrown their shards, and moves others off shards that are full or hot. */
final class TenantPlacement {
    /** As shares of a shard: a tenant is widened once its slices pass the first, and until they are at the second. */
    private static final double SLICE_SHARE_MAX = 0.7;

    private static final double SLICE_SHARE_AFTER_WIDENING = 0.5;

    /** Spreading triples a tenant's cost, so fewer slices than this would relieve no node. */
    private static final int SLICES_FOR_LOAD_MIN = 4;

    private static final double FULL_SHARE = 0.9;
    private static final double HOT_SHARE_OF_CORE = 0.1;
    private static final double TIMES_AVERAGE_WHEN_OUTSTANDING = 1.25;
    private static final int SHARDS_PER_MOVING_TENANT = 8;

    private final Layout layout;
    private final List<PlannedShard> soundShards;

    TenantPlacement(Layout layout) {
        this.layout = layout;
        soundShards = layout.openShards.stream().filter(PlannedShard::isSound).toList();
    }

    void meetPartitions() {
        for (PlannedTenant tenant : layout.tenants) {
            if (tenant.slices.size() < tenant.partitions && tenant.partitions <= layout.openShards.size()) {
                widen(tenant, tenant.partitions, layout.openShards);
            }
        }
    }

    void balance() {
        if (!layout.sizing.hasSpareNodes()) {
            return;
        }
        for (PlannedTenant tenant : layout.tenants) {
            if (!tenant.moving) {
                widen(tenant, Math.max(slicesForSize(tenant), slicesForLoad(tenant)), soundShards);
            }
        }
        Weight total =
                layout.openShards.stream().map(shard -> shard.contents.load()).reduce(Weight.NONE, Weight::plus);
        long allowance = Math.ceilDiv(layout.openShards.size(), SHARDS_PER_MOVING_TENANT)
                - layout.tenants.stream().filter(tenant -> tenant.moving).count();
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
        return wanted * ShardEntry.REPLICAS <= layout.availableHosts.size() ? wanted : 1;
    }

    private void widen(PlannedTenant tenant, int count, List<PlannedShard> candidates) {
        if (count <= tenant.slices.size()) {
            return;
        }
        Weight slice = tenant.sliceWeight(count);
        Set<PlannedShard> present = new HashSet<>(tenant.slices);
        List<PlannedShard> slices = new ArrayList<>(tenant.slices);
        candidates.stream()
                .filter(shard -> !present.contains(shard))
                .sorted(Comparator.comparing((PlannedShard shard) -> shard.leader == null)
                        .thenComparingDouble(shard -> shard.contents.costOf(slice)))
                .limit(count - present.size())
                .forEach(slices::add);
        if (slices.size() > present.size()) {
            layout.changes.add(tenant.wish(tenant.home, slices));
        }
    }

    private boolean isCrowded(PlannedShard shard, Weight total) {
        Weight load = shard.contents.load();
        double outstanding = TIMES_AVERAGE_WHEN_OUTSTANDING / layout.openShards.size();
        return load.bytes() > FULL_SHARE * layout.sizing.shardBytes()
                || load.work()
                        > Math.max(HOT_SHARE_OF_CORE * layout.settings.eventsPerCore(), outstanding * total.work());
    }

    /** Moves one part away. The heaviest stays, so a giant ends up with the shard to itself and is never copied. */
    private boolean relieve(PlannedShard shard) {
        List<PlannedTenant.Part> movable = shard.parts.stream()
                .sorted(Comparator.comparingDouble(part -> -shard.contents.strainOf(part.weight())))
                .skip(1)
                .filter(part -> !part.tenant().moving
                        && part.weight().bytes() + part.weight().work() > 0)
                .toList();
        for (PlannedTenant.Part part : movable) {
            PlannedShard target = soundShards.stream()
                    .filter(other -> other.contents.costOf(part.weight()) < shard.contents.offerFor(part.weight()))
                    .filter(other -> canTake(other, part))
                    .min(Comparator.comparingDouble(other -> other.contents.costOf(part.weight())))
                    .orElse(null);
            if (target != null) {
                move(part, shard, target);
                return true;
            }
        }
        return false;
    }

    private boolean canTake(PlannedShard shard, PlannedTenant.Part part) {
        Weight weight = part.weight();
        return shard.contents.load().bytes() + weight.bytes() <= FULL_SHARE * layout.sizing.shardBytes()
                && shard.hosts.stream().allMatch(host -> weight.bytes() == 0 || host.hasAmpleRoomFor(weight))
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
