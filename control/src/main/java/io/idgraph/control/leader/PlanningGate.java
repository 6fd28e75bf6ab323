package io.idgraph.control.leader;

import io.idgraph.control.placement.Observations;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Spares the leader a plan, which costs a pass over every tenant, while the last one found nothing to do and still stands. */
final class PlanningGate {
    private static final long STANDS_MILLIS = 60_000;
    private static final double GROWTH_SHARE = 0.02;
    private static final long GROWTH_BYTES = 4 << 20;

    private Observations basis = Observations.NONE;
    private long version = -1;
    private long expiry;

    void foundNothing(long catalogVersion, Observations seen, long now) {
        version = catalogVersion;
        basis = seen;
        expiry = now + STANDS_MILLIS;
    }

    /** Whether the catalog, the nodes' health and the leaders are as they were. */
    boolean standsFor(long catalogVersion, Observations seen, long now) {
        return now < expiry
                && catalogVersion == version
                && seen.health().equals(basis.health())
                && seen.leaders().equals(basis.leaders());
    }

    /** Whether no shard has grown much, and no node needs relief. */
    boolean standsForLoads(Observations seen) {
        return seen.efforts().values().stream().noneMatch(Observations.Effort::hot)
                && starved(seen).equals(starved(basis))
                && seen.shardBytes().entrySet().stream()
                        .allMatch(shard -> shard.getValue()
                                <= (1 + GROWTH_SHARE) * basis.shardBytes().getOrDefault(shard.getKey(), 0L)
                                        + GROWTH_BYTES);
    }

    private static Set<String> starved(Observations seen) {
        return seen.efforts().entrySet().stream()
                .filter(node -> node.getValue().starved())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
