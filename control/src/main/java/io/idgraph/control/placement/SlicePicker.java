package io.idgraph.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Picks shards for a tenant's new slices, one at a time, since one node may hold several of the candidates. */
final class SlicePicker {
    private final PlannedTenant tenant;
    private final Weight slice;
    private final Map<Host, Integer> slicesHeld = new HashMap<>();

    /** @param total how many slices the tenant is to have */
    SlicePicker(PlannedTenant tenant, int total) {
        this.tenant = tenant;
        slice = tenant.sliceWeight(total);
    }

    /** Gives fewer if no more fit. It leaves the plan as it was. */
    List<PlannedShard> pick(int count, List<PlannedShard> candidates, BiPredicate<Host, Weight> hasRoom) {
        tenant.slices.forEach(this::note);
        Set<PlannedShard> left = new LinkedHashSet<>(candidates);
        tenant.slices.forEach(left::remove);
        List<PlannedShard> picked = new ArrayList<>();
        while (picked.size() < count) {
            PlannedShard next = left.stream()
                    .filter(shard ->
                            slice.bytes() == 0 || shard.hosts.stream().allMatch(host -> hasRoom.test(host, slice)))
                    .min(Comparator.comparing((PlannedShard shard) -> shard.leader == null)
                            .thenComparingInt(this::overlapIfWeightless)
                            .thenComparingDouble(shard -> shard.costOf(slice)))
                    .orElse(null);
            if (next == null) {
                break;
            }
            left.remove(next);
            picked.add(next);
            note(next);
            next.hosts.forEach(host -> host.replicas.add(slice.withoutCount()));
        }
        picked.forEach(shard -> shard.hosts.forEach(host -> host.replicas.remove(slice.withoutCount())));
        return picked;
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
