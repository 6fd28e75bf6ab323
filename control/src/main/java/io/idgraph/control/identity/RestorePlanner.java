package io.idgraph.control.identity;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Counters;
import io.idgraph.replication.Holding;
import io.idgraph.replication.model.EntryId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Makes a {@link RestorePlan} from the reports of at least three sealed nodes. */
public final class RestorePlanner {
    private static final Comparator<Holding> BEST_FIRST = Comparator.comparing(
                    (Holding log) -> new EntryId(log.term(), log.index()))
            .reversed();

    private final NavigableMap<String, SealReport> reports;
    private final Catalog catalog;
    private final NavigableMap<Integer, NavigableMap<String, Holding>> holders = new TreeMap<>();
    private final Map<String, Integer> replicaCounts = new HashMap<>();

    /** The catalog is the newest copy of the directory on any of them. */
    public RestorePlanner(NavigableMap<String, SealReport> reports, Catalog catalog) {
        this.reports = reports;
        this.catalog = catalog;
        holdersOf(ShardEntry.CONTROL_GROUP);
        catalog.openShards().forEach(shard -> holdersOf(shard.id()));
        // A stand-in has logs only if it lost the file that says whose they are.
        reports.forEach((node, report) -> report.logs()
                .filter(log -> log.index() > 0
                        && !catalog.hasGivenUp(log.group())
                        && !report.seal().isStandIn())
                .forEach(log -> holdersOf(log.group()).put(node, log)));
    }

    public RestorePlan plan(RandomGenerator random) {
        NavigableMap<String, RestorePlan.Participant> participants = new TreeMap<>();
        reports.forEach((node, report) ->
                participants.put(node, new RestorePlan.Participant(report.seal().number(), report.address())));
        NavigableMap<Integer, List<String>> groups = new TreeMap<>();
        holders.forEach((group, logs) -> groups.put(group, membersOf(group, logs)));
        boolean keepsKeys = reports.values().stream()
                .allMatch(report -> report.seal().mark().keepsKeys());
        int era = era(random);
        return new RestorePlan(
                ClusterId.restored(ClusterId.drawMark(random)),
                Math.max(era, highestGeneration() + 1),
                era,
                keepsKeys,
                participants,
                groups);
    }

    /** Only the clocks keep apart two restores of one backup, unless the operator gives a position or a machine remembers one. */
    private int era(RandomGenerator random) {
        long after = reports.values().stream()
                .mapToLong(report -> report.seal().mark().afterEra())
                .reduce(0, Math::max);
        long[] clocks = reports.values().stream()
                .mapToLong(SealReport::wallMillis)
                .sorted()
                .toArray();
        return Math.toIntExact(Counters.secondsPast(after, Counters.secondsOfLoss(clocks[clocks.length / 2], random)));
    }

    private int highestGeneration() {
        return Math.toIntExact(Stream.concat(
                        reports.values().stream().flatMap(SealReport::logs).map(Holding::generationToPass),
                        catalog.groups().stream().map(ShardEntry::generation))
                .reduce(0L, Math::max));
    }

    /** The best logs first. Then the group's other members, and last the nodes that have been given the least. */
    private List<String> membersOf(int group, NavigableMap<String, Holding> logs) {
        List<Map.Entry<String, Holding>> ranked = logs.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(BEST_FIRST))
                .toList();
        List<String> bestFirst = ranked.stream().map(Map.Entry::getKey).toList();
        ShardEntry listed = catalog.group(group);
        List<String> former = ranked.isEmpty()
                ? (listed == null ? List.of() : listed.replicas())
                : ranked.getFirst().getValue().members();
        Stream<String> candidates = Stream.of(
                        bestFirst.stream().limit(1),
                        bestFirst.stream().filter(former::contains),
                        former.stream().filter(reports::containsKey),
                        reports.keySet().stream()
                                .sorted(Comparator.comparing(node -> replicaCounts.getOrDefault(node, 0))))
                .flatMap(nodes -> nodes);
        List<String> members = LoopIds.oneOfEachNode(candidates).stream()
                .limit(ShardEntry.REPLICAS)
                .toList();
        members.forEach(node -> replicaCounts.merge(node, 1, Integer::sum));
        return members;
    }

    private NavigableMap<String, Holding> holdersOf(int group) {
        return holders.computeIfAbsent(group, _ -> new TreeMap<>());
    }
}
