package io.idgraph.control.leader;

import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.placement.Observations;

/** Spares the leader a plan, which costs a pass over every tenant, while the last one found nothing to do and still stands. */
final class PlanningGate {
    private static final long STANDS_MILLIS = 60_000;
    private static final double CHANGE_SHARE = 0.02;
    private static final long CHANGE_BYTES = 4 << 20;

    private Observations basis = Observations.NONE;
    private long version = -1;
    private long expiry;

    void foundNothing(long catalogVersion, Observations seen, long now) {
        version = catalogVersion;
        basis = seen;
        expiry = now + STANDS_MILLIS;
    }

    /** Whether the catalog, the nodes' health, the groups and the delays are as they were, and no size has become known. */
    boolean standsFor(long catalogVersion, Observations seen, long now) {
        return now < expiry
                && catalogVersion == version
                && seen.health().equals(basis.health())
                && seen.leaders().equals(basis.leaders())
                && seen.members().equals(basis.members())
                && seen.delays().equals(basis.delays())
                && seen.shardSizes().size() == basis.shardSizes().size()
                && seen.memories().size() == basis.memories().size();
    }

    /** Whether no shard's or node's size has changed much, and no node needs relief. */
    boolean standsForLoads(Observations seen) {
        return seen.efforts().values().stream().noneMatch(effort -> effort.hot() || effort.isStarved())
                && basis.efforts().values().stream().noneMatch(Observations.Effort::isStarved)
                && seen.shardSizes().entrySet().stream()
                        .allMatch(shard -> isClose(
                                shard.getValue(), basis.shardSizes().getOrDefault(shard.getKey(), Footprint.NONE)))
                && seen.memories().entrySet().stream()
                        .allMatch(node -> isClose(
                                node.getValue(), basis.memories().getOrDefault(node.getKey(), NodeMemory.EMPTY)));
    }

    private static boolean isClose(NodeMemory now, NodeMemory before) {
        return now.heapBytesMax() == before.heapBytesMax() && isClose(now.used(), before.used());
    }

    private static boolean isClose(Footprint now, Footprint before) {
        return isClose(now.bytes(), before.bytes()) && isClose(now.heapBytes(), before.heapBytes());
    }

    private static boolean isClose(long now, long before) {
        return Math.abs(now - before) <= CHANGE_SHARE * before + CHANGE_BYTES;
    }
}
