package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A tenant that has its name back may have been freed on the shards that did not go back. Its records there live on in the
 * tenants that were recovered from it, so to a {@link Salvage} their slices are its own at a later moment.
 */
final class HeirSlices {
    record Found(Address address, SliceSurvey survey) {}

    private final Map<Integer, SliceSurvey> own;
    private final long end;

    /** The surveys are by shard, and the end is that of the tenant's log. */
    HeirSlices(Map<Integer, SliceSurvey> own, long end) {
        this.own = own;
        this.end = end;
    }

    /** If the tenant was freed anywhere, this fails unless every shard answers. */
    CompletableFuture<List<Found>> search(LeaderContext context, TenantEntry tenant) {
        if (own.values().stream().noneMatch(SliceSurvey::isFreed)) {
            return CompletableFuture.completedFuture(List.of());
        }
        List<Integer> shards = context.directory().shards();
        return RecordCopy.onEach(
                        context.directory().successions().formerTenantsOf(tenant),
                        former -> SliceSurvey.ask(context, former, shards))
                .thenApply(byTenant -> ofHeirs(shards.stream()
                        .flatMap(shard -> newerThanOwn(shard, byTenant))
                        .toList()));
    }

    private Stream<Found> newerThanOwn(int shard, Map<Integer, Map<Integer, SliceSurvey>> byTenant) {
        List<Found> here = new ArrayList<>();
        byTenant.forEach((former, surveys) -> Stream.ofNullable(surveys.get(shard))
                .forEach(survey -> here.add(new Found(new Address(shard, former), survey))));
        here.sort(Comparator.comparingLong(found -> found.survey().position()));
        List<Found> newer = new ArrayList<>();
        SliceSurvey last = own.getOrDefault(shard, SliceSurvey.NONE);
        for (Found found : here) {
            if (found.survey().isNewerThan(last)) {
                newer.add(found);
                last = found.survey();
            }
        }
        return newer.stream();
    }

    /** The tenant's own predecessors are former too, and may hold what an operator has discarded. */
    private List<Found> ofHeirs(List<Found> slices) {
        Set<Integer> heirs = slices.stream()
                .filter(found -> found.survey().position() > end
                        || own.getOrDefault(found.address().shard(), SliceSurvey.NONE)
                                .isFreed())
                .map(found -> found.address().tenant())
                .collect(Collectors.toSet());
        return slices.stream()
                .filter(found -> heirs.contains(found.address().tenant()))
                .toList();
    }
}
