package io.idgraph.control.placement;

import io.idgraph.control.catalog.ShardEntry;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Moves tenants out of cells that are fuller or busier than the rest. The heaviest of each stays. */
final class CellBalancer {
    /** Below these, no cell is worth relieving, however uneven they are. */
    private static final double FILLED_SHARE_MIN = 0.4;

    private static final double BUSY_MIN = 0.3;
    private static final double TIMES_AVERAGE_WHEN_OUTSTANDING = 1.1;
    private static final int SHARDS_PER_MOVING_TENANT = 4;
    private static final int CANDIDATES_MAX = 32;

    private final Layout layout;
    private final Demand demand;
    private final Map<Cell, Bin> bins = new LinkedHashMap<>();

    CellBalancer(Layout layout) {
        this.layout = layout;
        demand = new Demand(layout);
        for (Cell cell : layout.cells.values()) {
            if (!cell.members().isEmpty()) {
                var bin = new Bin(cell.capacity());
                bin.add(cell.load());
                bins.put(cell, bin);
            }
        }
        Bin.share(bins.values(), layout.floor());
    }

    void run() {
        Weight load = bins.values().stream().map(Bin::load).reduce(Weight.NONE, Weight::plus);
        Weight capacity = bins.keySet().stream().map(Cell::capacity).reduce(Weight.NONE, Weight::plus);
        bins.forEach((cell, bin) -> {
            if (isFull(cell, load, capacity)) {
                relieve(cell, bin, _ -> true);
            } else if (isBusy(cell, load, capacity)) {
                // Moving a spread tenant takes minutes and stops it on the way, which a busy cell can afford least.
                relieve(cell, bin, PlannedTenant::isWhole);
            }
        });
    }

    private static boolean isFull(Cell cell, Weight allLoad, Weight allCapacity) {
        double share = cell.load().bytes() / cell.capacity().bytes();
        return ShardEntry.REPLICAS * share > FILLED_SHARE_MIN
                && standsOut(share, allLoad.bytes() / allCapacity.bytes());
    }

    private boolean isBusy(Cell cell, Weight allLoad, Weight allCapacity) {
        Weight load = cell.load();
        List<Host> members = cell.members();
        boolean isBusy = members.stream().anyMatch(host -> host.effort.hot())
                || (members.stream().allMatch(host -> host.effort.mayShedWork())
                        && ShardEntry.REPLICAS * load.work()
                                > BUSY_MIN * members.size() * layout.settings.eventsPerCore());
        return isBusy && standsOut(load.work() / cell.capacity().work(), allLoad.work() / allCapacity.work());
    }

    private static boolean standsOut(double share, double average) {
        return share > TIMES_AVERAGE_WHEN_OUTSTANDING * average;
    }

    private void relieve(Cell cell, Bin bin, Predicate<PlannedTenant> mayLeave) {
        long allowance = Math.ceilDiv(cell.shards.size(), SHARDS_PER_MOVING_TENANT)
                - cell.tenants.stream().filter(tenant -> tenant.moving).count();
        List<PlannedTenant> movable = cell.tenants.stream()
                .sorted(Comparator.comparingDouble(tenant -> -bin.strainOf(tenant.weight())))
                .skip(1)
                .filter(mayLeave)
                .filter(tenant -> tenant.mayMove() && bin.offerFor(tenant.weight()) > 0)
                .limit(CANDIDATES_MAX)
                .toList();
        for (PlannedTenant tenant : movable) {
            if (allowance > 0 && move(tenant, bin)) {
                allowance--;
            }
        }
    }

    private boolean move(PlannedTenant tenant, Bin from) {
        Weight weight = tenant.weight();
        List<Map.Entry<Cell, Bin>> targets = bins.entrySet().stream()
                .filter(target -> target.getValue().costOf(weight) < from.offerFor(weight))
                .sorted(Comparator.comparingDouble(target -> target.getValue().costOf(weight)))
                .toList();
        for (var target : targets) {
            if (target.getKey().members().size() >= demand.ample(tenant)
                    && new TenantPlacement(layout, target.getKey()).adopt(tenant)) {
                from.remove(weight);
                target.getValue().add(weight);
                return true;
            }
        }
        return false;
    }
}
