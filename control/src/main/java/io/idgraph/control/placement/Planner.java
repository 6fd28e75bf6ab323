package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Problem;
import java.util.List;

/**
 * Decides where cells, shards, replicas, leaders and tenants should be. Both steps are pure functions, and each gives only
 * what may be started now; run again and again, they converge.
 */
public final class Planner {
    private Planner() {}

    /** What should not wait: cells of the wrong size, missing shards, lost or misplaced replicas, drains, and {@code partitions}. */
    public static List<Change> repair(Catalog catalog, Observations seen, ControlSettings settings) {
        return repair(catalog, new Layout(catalog, seen, settings));
    }

    private static List<Change> repair(Catalog catalog, Layout layout) {
        new CellShaper(layout).run();
        if (layout.changes.isEmpty()) {
            new ReplicaRepair(layout).run();
            new ShardSupply(layout, catalog.nextShardId()).run();
            layout.cells.values().forEach(cell -> new TenantPlacement(layout, cell).meetPartitions());
        }
        return layout.changes;
    }

    /** The repairs that wait for an operator. */
    public static List<Problem> problems(Catalog catalog, Observations seen, ControlSettings settings) {
        boolean anyLeaving = catalog.nodes().stream()
                .anyMatch(node -> !node.isRetired() && (!node.isActive() || seen.healthOf(node.id()) == Health.GONE));
        return anyLeaving ? new ReplicaRepair(new Layout(catalog, seen, settings)).shortages() : List.of();
    }

    /** If nothing needs repair, what follows from sizes and loads. */
    public static Plan repairOrBalance(Catalog catalog, Observations seen, ControlSettings settings) {
        var layout = new Layout(catalog, seen, settings);
        if (!repair(catalog, layout).isEmpty()) {
            return new Plan(layout.changes, List.of(), false);
        }
        if (layout.sizing.hasSpareNodes()) {
            new CellBalancer(layout).run();
            layout.cells.values().forEach(cell -> new TenantPlacement(layout, cell).balance());
        }
        new NodeBalancer(layout).moveReplicas();
        return new Plan(
                layout.changes,
                new LeaderBalancer(layout).run(),
                layout.tenants.stream().anyMatch(tenant -> tenant.moving));
    }
}
