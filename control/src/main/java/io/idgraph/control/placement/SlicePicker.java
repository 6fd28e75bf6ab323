package io.idgraph.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Picks shards for a tenant's new slices, one at a time, since one node may hold several of the candidates. */
final class SlicePicker {
    private final PlannedTenant tenant;
    private final Weight slice;
    private final Map<Host, Integer> slicesHeld = new HashMap<>();
    private final Map<Host, Integer> slicesPicked = new HashMap<>();

    /** A node that holds some of the tenant already needs room only for the difference. */
    private final Map<Host, Weight> changes;

    /**
     * @param kept the slices that the tenant keeps
     * @param total how many it is to have
     */
    SlicePicker(PlannedTenant tenant, List<PlannedShard> kept, int total) {
        this.tenant = tenant;
        slice = tenant.sliceWeight(total);
        changes = tenant.changesFor(kept.isEmpty() ? null : tenant.home, kept, total);
    }

    /** Gives fewer if no more fit. It leaves the plan as it was. */
    List<PlannedShard> pick(int count, List<PlannedShard> candidates, Fill fill) {
        tenant.slices.forEach(this::note);
        Set<PlannedShard> left = new LinkedHashSet<>(candidates);
        tenant.slices.forEach(left::remove);
        List<PlannedShard> picked = new ArrayList<>();
        while (picked.size() < count) {
            PlannedShard next = left.stream()
                    .filter(shard -> shard.hosts.stream().allMatch(host -> hasRoomForOneMore(host, fill)))
                    .min(Comparator.comparingInt(this::overlapIfWeightless)
                            .thenComparingDouble(shard -> shard.costOf(slice)))
                    .orElse(null);
            if (next == null) {
                break;
            }
            left.remove(next);
            picked.add(next);
            note(next);
            next.hosts.forEach(host -> slicesPicked.merge(host, 1, Integer::sum));
            next.hosts.forEach(host -> host.replicas.add(slice.withoutCount()));
        }
        picked.forEach(shard -> shard.hosts.forEach(host -> host.replicas.remove(slice.withoutCount())));
        return picked;
    }

    /** The slices picked so far are part of its load for the moment. */
    private boolean hasRoomForOneMore(Host host, Fill fill) {
        Weight change = changes.getOrDefault(host, Weight.NONE).plus(slice);
        return !change.plus(slice.times(slicesPicked.getOrDefault(host, 0))).takesMemory()
                || host.hasRoomFor(change, fill);
    }

    /** A new tenant weighs nothing yet, but asks for slices so as to use many nodes. */
    private int overlapIfWeightless(PlannedShard shard) {
        return tenant.rate > 0
                ? 0
                : shard.hosts.stream()
                        .mapToInt(host -> slicesHeld.getOrDefault(host, 0))
                        .sum();
    }

    private void note(PlannedShard shard) {
        shard.hosts.forEach(host -> slicesHeld.merge(host, 1, Integer::sum));
    }
}
