package io.idgraph.control.placement;

import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Deals a cell's nodes and shards into parts, so that each has its share of every zone and little must be copied. */
final class CellSplit {
    private static final double ROUNDING_ERROR = 1e-9;

    private final Cell cell;
    private final List<Part> parts;

    /** @param anchors the home and slices of the tenant that the part is for, if any. They stay with it */
    record Part(int size, List<PlannedShard> anchors) {}

    CellSplit(Cell cell, List<Part> parts) {
        this.cell = cell;
        this.parts = parts;
    }

    /** The first part keeps the cell's ID, and the nodes that are not reporting. Empty if one would have too few machines. */
    List<Change> changes(int nextId) {
        List<Host> left = new ArrayList<>(
                cell.members().stream().filter(Host::isReporting).toList());
        int hostCount = left.size();
        List<List<Host>> hosts = parts.stream().map(part -> take(part, left)).toList();
        if (!hosts.stream().allMatch(Host::canHoldShard)) {
            return List.of();
        }
        List<List<Integer>> shards = dealShards(hosts, hostCount);
        return IntStream.range(1, parts.size())
                .<Change>mapToObj(i -> new Change.CellAssigned(
                        nextId + i - 1, hosts.get(i).stream().map(Host::id).toList(), shards.get(i)))
                .toList();
    }

    /** Each time from a zone and a machine that are still owed, the node that shares the most shards with those taken. */
    private static List<Host> take(Part part, List<Host> left) {
        Map<String, Integer> owed = zoneShares(part.size(), left);
        Map<String, Double> loopsOwed = new HashMap<>();
        left.forEach(host -> loopsOwed.merge(host.machine, (double) part.size() / left.size(), Double::sum));
        Map<Host, Integer> ties = new HashMap<>();
        part.anchors().stream().limit(1).forEach(home -> home.hosts.forEach(host -> ties.put(host, 1)));
        List<Host> taken = new ArrayList<>();
        while (taken.size() < part.size()) {
            Host next = left.stream()
                    .filter(host -> owed.getOrDefault(host.zone(), 0) > 0)
                    .max(Comparator.comparing((Host host) -> loopsOwed.getOrDefault(host.machine, 0.0) > ROUNDING_ERROR)
                            .thenComparing(host -> ties.getOrDefault(host, 0))
                            .thenComparing(host -> !host.shards.isEmpty()))
                    .orElseThrow();
            left.remove(next);
            taken.add(next);
            owed.merge(next.zone(), -1, Integer::sum);
            loopsOwed.merge(next.machine, -1.0, Double::sum);
            next.shards.forEach(shard -> shard.hosts.forEach(mate -> ties.merge(mate, 1, Integer::sum)));
        }
        return taken;
    }

    /** By largest remainder. */
    private static Map<String, Integer> zoneShares(int size, List<Host> hosts) {
        Map<String, Double> due = new TreeMap<>();
        hosts.forEach(host -> due.merge(host.zone(), (double) size / hosts.size(), Double::sum));
        Map<String, Integer> shares = new HashMap<>();
        for (int i = 0; i < size; i++) {
            String zone = Collections.max(due.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            due.merge(zone, -1.0, Double::sum);
            shares.merge(zone, 1, Integer::sum);
        }
        return shares;
    }

    /** Shards that are already wholly in a part go first, and no part gets more than its share. */
    private List<List<Integer>> dealShards(List<List<Host>> hosts, int hostCount) {
        List<List<Integer>> dealt =
                parts.stream().<List<Integer>>map(_ -> new ArrayList<>()).toList();
        Set<PlannedShard> left = new LinkedHashSet<>(cell.shards);
        for (int i = 0; i < parts.size(); i++) {
            PlannedShard home = parts.get(i).anchors().stream().findFirst().orElse(null);
            if (home != null && left.remove(home)) {
                dealt.get(i).add(home.id());
            }
        }
        // Replicas move thirty times as fast as a busy tenant's slices.
        for (int i = 0; i < parts.size(); i++) {
            for (PlannedShard slice : parts.get(i).anchors()) {
                if (dealt.get(i).size() < shareOf(parts.get(i), hostCount) + 1 && left.remove(slice)) {
                    dealt.get(i).add(slice.id());
                }
            }
        }
        for (int inside = ShardEntry.REPLICAS; inside >= 0; inside--) {
            for (int i = 0; i < parts.size(); i++) {
                int share = shareOf(parts.get(i), hostCount);
                for (PlannedShard shard : List.copyOf(left)) {
                    if (dealt.get(i).size() < share
                            && shard.hosts.stream()
                                            .filter(hosts.get(i)::contains)
                                            .count()
                                    >= inside) {
                        left.remove(shard);
                        dealt.get(i).add(shard.id());
                    }
                }
            }
        }
        return dealt;
    }

    private int shareOf(Part part, int hostCount) {
        return Math.ceilDiv(Math.max(hostCount, cell.shards.size()) * part.size(), hostCount);
    }
}
