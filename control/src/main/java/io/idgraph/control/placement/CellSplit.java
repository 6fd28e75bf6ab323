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
import org.jspecify.annotations.Nullable;

/** Deals a cell's nodes and shards into parts, so that each has its share of every zone and little must be copied. */
final class CellSplit {
    private final Cell cell;
    private final List<Part> parts;

    /** @param anchor the home of the tenant that the part is for, if any */
    record Part(int size, @Nullable PlannedShard anchor) {}

    CellSplit(Cell cell, List<Part> parts) {
        this.cell = cell;
        this.parts = parts;
    }

    /** The first part keeps the cell's ID. */
    List<Change> changes(int nextId) {
        List<Host> left =
                new ArrayList<>(cell.nodes().stream().filter(Host::isReporting).toList());
        int hostCount = left.size();
        List<List<Host>> hosts = parts.stream().map(part -> take(part, left)).toList();
        List<List<Integer>> shards = dealShards(hosts, hostCount);
        cell.hosts.stream()
                .filter(host -> host.isFirstLoop() && host.entry.isActive() && !host.isReporting())
                .forEach(absent -> dealAbsent(absent, hosts));
        return IntStream.range(1, parts.size())
                .<Change>mapToObj(i -> new Change.CellAssigned(
                        nextId + i - 1, hosts.get(i).stream().map(Host::id).toList(), shards.get(i)))
                .toList();
    }

    /** Each time from a zone that is still owed, the node that shares the most shards with those taken. */
    private List<Host> take(Part part, List<Host> left) {
        Map<String, Integer> owed = zoneShares(part.size(), left);
        Map<String, Integer> ties = new HashMap<>();
        if (part.anchor() != null) {
            part.anchor().hosts.forEach(host -> ties.put(host.node, 1));
        }
        List<Host> taken = new ArrayList<>();
        while (taken.size() < part.size()) {
            Host next = left.stream()
                    .filter(host -> owed.getOrDefault(host.zone(), 0) > 0)
                    .max(Comparator.comparing((Host host) -> ties.getOrDefault(host.node, 0))
                            .thenComparing(host -> !host.shards.isEmpty()))
                    .orElseThrow();
            left.remove(next);
            taken.add(next);
            owed.merge(next.zone(), -1, Integer::sum);
            cell.hosts.stream()
                    .filter(loop -> loop.node.equals(next.node))
                    .flatMap(loop -> loop.shards.stream())
                    .forEach(shard -> shard.hosts.forEach(mate -> ties.merge(mate.node, 1, Integer::sum)));
        }
        return taken;
    }

    /** It may return, so it goes where its zone is scarcest. */
    private static void dealAbsent(Host absent, List<List<Host>> parts) {
        Collections.min(
                        parts,
                        Comparator.comparingDouble((List<Host> part) -> (double) part.stream()
                                                .filter(host -> host.zone().equals(absent.zone()))
                                                .count()
                                        / part.size())
                                .thenComparingInt(List::size))
                .add(absent);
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
            PlannedShard anchor = parts.get(i).anchor();
            if (anchor != null && left.remove(anchor)) {
                dealt.get(i).add(anchor.id());
            }
        }
        for (int inside = ShardEntry.REPLICAS; inside >= 0; inside--) {
            for (int i = 0; i < parts.size(); i++) {
                int share = Math.ceilDiv(
                        Math.max(hostCount, cell.shards.size()) * parts.get(i).size(), hostCount);
                List<Host> part = hosts.get(i);
                for (PlannedShard shard : List.copyOf(left)) {
                    if (dealt.get(i).size() < share
                            && shard.hosts.stream()
                                            .filter(host -> host.sharesNodeWith(part))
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
}
