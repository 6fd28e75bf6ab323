package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import java.util.List;

/**
 * Decides where cells, shards, replicas, leaders and tenants should be. Both steps are pure functions, and each gives only
 * what may be started now; run again and again, they converge. Neither gives anything before every node has been heard or missed.
 */
public final class Planner {
    private Planner() {}

    /** The others are small and where they belong, and count only towards their shards' totals. */
    public static boolean needs(TenantRecord tenant, Observations seen) {
        TenantEntry entry = tenant.entry();
        return seen.tenants().containsKey(entry.id()) || tenant.partitions() > 1 || !entry.isSettledOn(entry.home());
    }

    /** What should not wait: cells of the wrong size, missing shards, lost or misplaced replicas, drains, and {@code partitions}. */
    public static List<Change> repair(Catalog catalog, Observations seen, ControlSettings settings) {
        return seen.coverAll(catalog) ? repair(catalog, new Layout(catalog, seen, settings)) : List.of();
    }

    private static List<Change> repair(Catalog catalog, Layout layout) {
        new CellShaper(layout).run();
        if (layout.changes.isEmpty()) {
            new ReplicaRepair(layout).run();
            new ShardSupply(layout, catalog.nextShardId()).run();
            layout.cells.values().forEach(cell -> new TenantPlacement(layout, cell).repair());
        }
        return layout.changes;
    }

    /** If nothing needs repair, what follows from sizes and loads. */
    public static Plan repairOrBalance(Catalog catalog, Observations seen, ControlSettings settings) {
        if (!seen.coverAll(catalog)) {
            return new Plan(List.of(), List.of(), false, List.of());
        }
        var layout = new Layout(catalog, seen, settings);
        if (!repair(catalog, layout).isEmpty()) {
            return new Plan(layout.changes, List.of(), false, Obstacles.in(layout));
        }
        if (layout.sizing.hasSpareNodes()) {
            new CellBalancer(layout).run();
            layout.cells.values().forEach(cell -> new TenantPlacement(layout, cell).balance());
        }
        new NodeBalancer(layout).moveReplicas();
        return new Plan(
                layout.changes,
                new LeaderBalancer(layout).run(),
                layout.tenants.stream().anyMatch(tenant -> tenant.moving),
                Obstacles.in(layout));
    }
}
