package io.idgraph.control.placement;

import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Deals out homes for new tenants, remembering its own choices so that a burst of them spreads. */
public final class HomeChooser {
    private final int shardCount;
    private final Weight newcomer;
    private final List<Choice> cells = new ArrayList<>();

    /** {@code slices} counts those of spread tenants, whose loads are not known until it is costly to move them. */
    private record Choice(Bin bin, List<PlannedShard> shards, int nodes, AtomicInteger slices) {
        /** A cell that is too small for the newcomer will grow. */
        double slicesPerNodeWith(int more) {
            return (slices.get() + more) / Math.max(nodes, more / Demand.SLICES_PER_NODE);
        }
    }

    public HomeChooser(Catalog catalog, Observations seen, ControlSettings settings) {
        var layout = new Layout(catalog, seen, settings);
        shardCount = layout.openShards.size();
        // With nothing else to go on, a new tenant is taken to be an average one.
        Weight total = layout.cells.values().stream().map(Cell::load).reduce(Weight.NONE, Weight::plus);
        int count = Math.max(1, layout.tenants.size());
        newcomer = new Weight(total.bytes() / count, total.work() / count, 1);
        for (Cell cell : layout.cells.values()) {
            List<PlannedShard> shards = cell.openShards();
            if (!shards.isEmpty()) {
                var bin = new Bin(new Weight(shards.size(), shards.size(), shards.size()));
                shards.forEach(shard -> bin.add(shard.contents.load()));
                int slices = cell.tenants.stream()
                        .mapToInt(PlannedTenant::slicesToCome)
                        .filter(each -> each > 1)
                        .sum();
                cells.add(new Choice(bin, shards, Math.max(1, cell.members().size()), new AtomicInteger(slices)));
            }
        }
        Bin.share(cells.stream().map(Choice::bin).toList(), layout.floor());
        List<Choice> led = cells.stream()
                .filter(cell -> cell.shards().stream().anyMatch(shard -> shard.leader != null))
                .toList();
        if (!led.isEmpty()) {
            cells.retainAll(led);
        }
    }

    public int shardCount() {
        return shardCount;
    }

    public int next(int partitions) {
        int slices = partitions > 1 ? partitions : 0;
        Choice cell = Collections.min(
                cells,
                Comparator.comparingDouble((Choice choice) -> slices == 0 ? 0 : choice.slicesPerNodeWith(slices))
                        .thenComparingDouble(choice -> choice.bin().costOf(newcomer)));
        cell.slices().addAndGet(slices);
        PlannedShard home = Collections.min(
                cell.shards(),
                Comparator.comparing((PlannedShard shard) -> shard.leader == null)
                        .thenComparingDouble(shard -> shard.contents.costOf(newcomer)));
        cell.bin().add(newcomer);
        home.contents.add(newcomer);
        return home.id();
    }
}
