package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import java.util.Comparator;
import java.util.List;

/** Deals out homes for new tenants, remembering its own choices so that a burst of them spreads. */
public final class HomeChooser {
    private final List<PlannedShard> shards;
    private final Weight newcomer;

    public HomeChooser(Catalog catalog, Observations seen, ControlSettings settings) {
        var layout = new Layout(catalog, seen, settings);
        shards = layout.openShards;
        // With nothing else to go on, a new tenant is taken to be an average one.
        int count = Math.max(1, layout.tenants.size());
        newcomer = new Weight(
                layout.tenants.stream().mapToDouble(tenant -> tenant.bytes).sum() / count,
                layout.tenants.stream().mapToDouble(tenant -> tenant.rate).sum() / count,
                1);
    }

    public int shardCount() {
        return shards.size();
    }

    public int next() {
        PlannedShard home = shards.stream()
                .min(Comparator.comparing((PlannedShard shard) -> shard.leader == null)
                        .thenComparingDouble(shard -> shard.contents.costOf(newcomer)))
                .orElseThrow();
        home.contents.add(newcomer);
        return home.id();
    }
}
