package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps a shard and its three loops for the home of each busy spread tenant. One thread orders all of such a tenant's events,
 * so whatever else that thread does lowers the tenant's highest rate.
 */
final class BusyHomes {
    private static final double BUSY_SHARE_OF_CORE = 0.1;

    /** At most a quarter of a cell's loops are kept. */
    private static final int LOOPS_PER_HOME = 4 * ShardEntry.REPLICAS;

    /** Traffic falls at night, and that is no reason to copy data back. So a tenant this wide keeps what it has been given. */
    private static final int SLICES_TO_KEEP_MIN = 8;

    private BusyHomes() {}

    /** A home that shares a loop with a busier one is moved away like other work, and gets its turn where it arrives. */
    static void mark(Cell cell, long eventsPerCore) {
        int loops = cell.members().size();
        int left = cell.nodes().size() > ShardEntry.REPLICAS ? loops / LOOPS_PER_HOME : 0;
        // Below a loop's average, the other loops would become the busiest.
        double busyRate = Math.max(
                BUSY_SHARE_OF_CORE * eventsPerCore,
                ShardEntry.REPLICAS * cell.load().work() / loops);
        List<PlannedTenant> candidates = cell.tenants.stream()
                .filter(tenant -> !tenant.isWhole() && (isBusy(tenant, busyRate) || wasBusy(tenant)))
                .sorted(Comparator.comparingDouble(tenant -> -tenant.rate))
                .toList();
        for (PlannedTenant tenant : candidates) {
            PlannedShard home = tenant.home;
            if (left > 0 && home.hosts.stream().allMatch(host -> host.keptFor == null)) {
                left--;
                home.isKept = true;
                home.isBeingCleared = isBusy(tenant, busyRate);
                home.hosts.forEach(host -> host.keptFor = home);
            }
        }
    }

    private static boolean isBusy(PlannedTenant tenant, double busyRate) {
        Host leader = tenant.home.leader;
        return tenant.rate >= busyRate && leader != null && leader.effort.isWorthClearing();
    }

    private static boolean wasBusy(PlannedTenant tenant) {
        return tenant.slices.size() >= SLICES_TO_KEEP_MIN && !tenant.slices.contains(tenant.home);
    }
}
