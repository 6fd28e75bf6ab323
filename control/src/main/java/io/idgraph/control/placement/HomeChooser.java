package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Deals out shards that have leaders as homes for new tenants, remembering its own choices so that a burst of them spreads. */
public final class HomeChooser {
    private final int shardCount;
    private final Sizing sizing;
    private final Weight average;
    private final List<Choice> cells = new ArrayList<>();

    private record Choice(Bin bin, List<PlannedShard> shards) {}

    public HomeChooser(Catalog catalog, Observations seen, ControlSettings settings) {
        var layout = new Layout(catalog, List.of(), seen.withTenants(Map.of(), seen.shardSizes()), settings);
        shardCount = layout.openShards.size();
        // With nothing else to go on, a new tenant is taken to be an average one.
        Weight total =
                layout.openShards.stream().map(shard -> shard.contents.load()).reduce(Weight.NONE, Weight::plus);
        int count = Math.max(1, catalog.tenants().size());
        sizing = layout.sizing;
        average = new Weight(total.bytes() / count, total.work() / count, 1);
        for (Cell cell : layout.cells.values()) {
            List<PlannedShard> shards = cell.openShards().stream()
                    .filter(shard -> shard.leader != null && !catalog.losses().censusCovers(shard.id()))
                    .toList();
            if (!shards.isEmpty()) {
                var bin = new Bin(new Weight(shards.size(), shards.size(), shards.size()));
                shards.forEach(shard -> bin.add(shard.contents.load()));
                cells.add(new Choice(bin, shards));
            }
        }
        Bin.share(cells.stream().map(Choice::bin).toList(), layout.floor());
    }

    public int shardCount() {
        return shardCount;
    }

    /** Whether no shard is known to have a leader, so that there is nothing to choose from. */
    public boolean isEmpty() {
        return cells.isEmpty();
    }

    /** How many shards a tenant of this size should be loaded onto. More than there are would not hold it either. */
    public int shardsFor(long bytes) {
        return !sizing.hasSpareNodes() || bytes <= sizing.wholeTenantBytes()
                ? 1
                : Math.min(shardCount, sizing.slicesFor((double) bytes));
    }

    public int next() {
        return next(0);
    }

    /** For a tenant that is known to bring at least this much. */
    public int next(double bytes) {
        Weight newcomer = average.atLeast(new Weight(bytes, 0, 0));
        Choice cell = Collections.min(
                cells, Comparator.comparingDouble(choice -> choice.bin().costOf(newcomer)));
        PlannedShard home = Collections.min(
                cell.shards(),
                Comparator.comparing((PlannedShard shard) -> shard.hasHostAbove(Fill.FULL))
                        .thenComparingDouble(shard -> shard.contents.costOf(newcomer)));
        cell.bin().add(newcomer);
        home.contents.add(newcomer);
        return home.id();
    }
}
