package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps cells of a good size, by one merge or a round of splits at a time. Both only relabel nodes and shards. A merge
 * moves no data; after a split, replicas and slices that find themselves in another cell are moved as any others are.
 * A cell grows for its largest tenant by merging, and what it does not need is then split off again.
 */
final class CellShaper {
    static final int NODES_MAX = 18;
    private static final int NODES_USUAL = 14;
    private static final int NODES_AFTER_SPLIT_MIN = (NODES_MAX + 1) / 2;
    private static final int NODES_MIN = 6;

    private final Layout layout;
    private final Demand demand;

    CellShaper(Layout layout) {
        this.layout = layout;
        demand = new Demand(layout);
    }

    void run() {
        List<Cell> cells = layout.cells.values().stream()
                .filter(cell -> !cell.shards.isEmpty() || !cell.nodes().isEmpty())
                .toList();
        boolean isSmall = cells.stream().mapToInt(cell -> cell.nodes().size()).sum() <= NODES_MAX;
        for (Cell cell : cells.size() > 1 ? cells : List.<Cell>of()) {
            List<Cell> others =
                    cells.stream().filter(other -> !other.equals(cell)).toList();
            if (isSmall || isTooSmall(cell)) {
                merge(
                        cell,
                        Collections.min(
                                others,
                                Comparator.comparingInt(this::largestNeed)
                                        .thenComparingInt(other -> other.nodes().size())));
                return;
            }
        }
        int nextId = layout.cells.isEmpty() ? 0 : layout.cells.lastKey() + 1;
        for (Cell cell : cells) {
            List<CellSplit.Part> parts = partsOf(cell);
            if (parts.size() > 1) {
                layout.changes.addAll(new CellSplit(cell, parts).changes(nextId));
                nextId += parts.size() - 1;
            }
        }
        if (layout.changes.isEmpty()) {
            layout.changes.addAll(ZoneSwap.among(cells));
        }
    }

    private boolean isTooSmall(Cell cell) {
        return cell.nodes().size() < Math.max(NODES_MIN, largestNeed(cell));
    }

    /** Any need that the smallest cell meets is as good as none. */
    private int largestNeed(Cell cell) {
        return Math.max(
                NODES_MIN, cell.tenants.stream().mapToInt(demand::least).max().orElse(0));
    }

    private void merge(Cell one, Cell other) {
        Cell ending = one.id > other.id ? one : other;
        layout.changes.add(new Change.CellAssigned(
                Math.min(one.id, other.id),
                ending.hosts.stream().filter(Host::isFirstLoop).map(Host::id).toList(),
                ending.shards.stream().map(PlannedShard::id).toList()));
    }

    /** One for each large tenant, and even ones for the other nodes. Only nodes that report are counted. */
    private List<CellSplit.Part> partsOf(Cell cell) {
        int left = (int) cell.nodes().stream().filter(Host::isReporting).count();
        if (left <= NODES_MAX
                || cell.tenants.stream()
                        .anyMatch(tenant -> tenant.slices.size() > tenant.partitions && !tenant.isMeasured())) {
            return List.of();
        }
        Map<PlannedShard, Integer> large = new LinkedHashMap<>();
        cell.tenants.stream()
                .filter(tenant -> demand.ample(tenant) > NODES_AFTER_SPLIT_MIN)
                .sorted(Comparator.comparingInt(tenant -> -demand.ample(tenant)))
                .forEach(tenant -> large.merge(tenant.home, demand.ample(tenant), Math::max));
        left -= large.values().stream().mapToInt(Integer::intValue).sum();
        if (left < 0) {
            return List.of();
        }
        List<CellSplit.Part> parts = new ArrayList<>();
        int ordinary = left < NODES_AFTER_SPLIT_MIN
                ? 0
                : left <= 2 * NODES_MAX ? Math.ceilDiv(left, NODES_MAX) : Math.round((float) left / NODES_USUAL);
        int sharing = ordinary > 0 ? ordinary : large.size();
        for (var tenant : large.entrySet()) {
            int extra = ordinary > 0 ? 0 : (left + parts.size()) / sharing;
            parts.add(new CellSplit.Part(tenant.getValue() + extra, tenant.getKey()));
        }
        for (int i = 0; i < ordinary; i++) {
            parts.add(new CellSplit.Part((left + i) / sharing, null));
        }
        return parts;
    }
}
