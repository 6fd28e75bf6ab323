package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.List;

/** How many nodes a tenant needs in its cell. It is never more than its share of the cluster, but for its slices. */
final class Demand {
    /** How much of a loop a tenant is expected to fill, and to keep busy. */
    private static final double ROOM_SHARE = 0.6;

    private static final double CORE_SHARE = 0.35;
    private static final double SLICES_PER_LOOP = 2;
    private static final double HEADROOM = 1.25;

    /** Traffic falls at night, and that is no reason to copy a cell's data. */
    private static final double WORK_HEADROOM = 3;

    private final int loops;
    private final double loopsPerNode;
    private final double bytesPerLoop;
    private final double workPerLoop;
    private final Weight total;

    Demand(Layout layout) {
        List<Host> members = layout.hosts.stream().filter(Host::isMember).toList();
        loops = members.size();
        loopsPerNode = Math.max(
                1,
                (double) loops
                        / Math.max(1, members.stream().filter(Host::isFirstLoop).count()));
        total = layout.cells.values().stream().map(Cell::load).reduce(Weight.NONE, Weight::plus);
        double room = members.stream()
                .mapToDouble(host -> host.capacity.bytes())
                .average()
                .orElse(1);
        bytesPerLoop = ROOM_SHARE * room / ShardEntry.REPLICAS;
        workPerLoop = CORE_SHARE * layout.settings.eventsPerCore() / ShardEntry.REPLICAS;
    }

    int least(PlannedTenant tenant) {
        return (int) Math.ceil(nodesFor(tenant, 1));
    }

    /** What it is given when a cell is divided, so that it will not soon need more. */
    int ample(PlannedTenant tenant) {
        return (int) Math.ceil(HEADROOM * nodesFor(tenant, WORK_HEADROOM / HEADROOM));
    }

    private double nodesFor(PlannedTenant tenant, double workFactor) {
        Weight weight = tenant.weight();
        double forBytes = weight.bytes() / Math.max(bytesPerLoop, total.bytes() / loops);
        double forWork = weight.work() / Math.max(workPerLoop / workFactor, total.work() / loops);
        double forSlices = Math.max(tenant.partitions, tenant.slices.size()) / SLICES_PER_LOOP;
        // A whole tenant can use only its shard's three.
        return (tenant.isWhole() ? forSlices : Math.max(forSlices, Math.max(forBytes, forWork))) / loopsPerNode;
    }
}
