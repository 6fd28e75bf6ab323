package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives each cell its share of every zone, by having two cells exchange a node. No cell's size changes, so no split or
 * merge follows. Each exchange gives a cell a zone that it needs, or else makes the shares more even, so they come to an end.
 */
final class ZoneSwap {
    /** An exchange copies two nodes' data, so a cell must have less than this of the other's share of a zone. */
    private static final double SCARCE = 0.6;

    private ZoneSwap() {}

    /** The changes for one exchange, if any is due. Cells with a node that may or may not return are left alone. */
    static List<Change> among(List<Cell> cells) {
        List<Mix> mixes = cells.stream()
                .filter(cell -> cell.members().stream().allMatch(Host::isReporting))
                .map(Mix::new)
                .toList();
        for (Mix poor : mixes) {
            // With more zones than replicas, none is needed by every shard.
            for (Mix rich : poor.zones.size() <= ShardEntry.REPLICAS ? mixes : List.<Mix>of()) {
                for (String wanted :
                        rich.spareZones().filter(zone -> !zone.isEmpty()).toList()) {
                    String given = poor.spareZones()
                            .max(Comparator.comparingDouble(zone -> poor.share(zone, 0) - rich.share(zone, 0)))
                            .orElse(wanted);
                    if (!given.equals(wanted) && isDue(poor, rich, wanted, given)) {
                        return List.of(poor.take(rich.emptiest(wanted)), rich.take(poor.emptiest(given)));
                    }
                }
            }
        }
        return List.of();
    }

    private static boolean isDue(Mix poor, Mix rich, String wanted, String given) {
        if (poor.share(wanted, 0) == 0) {
            return poor.zones.size() < ShardEntry.REPLICAS;
        }
        return poor.share(wanted, 0) < SCARCE * rich.share(wanted, 0)
                && poor.share(wanted, 1) <= rich.share(wanted, -1)
                && poor.share(wanted, 0.5) + rich.share(given, 0.5)
                        < rich.share(wanted, -0.5) + poor.share(given, -0.5);
    }

    private static final class Mix {
        private final int cell;
        private final int size;
        private final Map<String, List<Host>> zones;

        Mix(Cell cell) {
            List<Host> members = cell.nodes();
            this.cell = cell.id;
            size = members.size();
            zones = members.stream().collect(Collectors.groupingBy(Host::zone, TreeMap::new, Collectors.toList()));
        }

        /** The zone's share of the cell, if it had this many more nodes. */
        double share(String zone, double more) {
            return (zones.getOrDefault(zone, List.of()).size() + more) / size;
        }

        Stream<String> spareZones() {
            return zones.entrySet().stream()
                    .filter(zone -> zone.getValue().size() > 1)
                    .map(Map.Entry::getKey);
        }

        Host emptiest(String zone) {
            return zones.getOrDefault(zone, List.of()).stream()
                    .min(Comparator.comparingDouble(Host::fullness))
                    .orElseThrow();
        }

        Change take(Host host) {
            return new Change.CellAssigned(cell, List.of(host.id()), List.of());
        }
    }
}
