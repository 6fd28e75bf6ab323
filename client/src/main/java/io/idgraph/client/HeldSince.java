package io.idgraph.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Finds the pairs that were held beside a wrong link, such as her own email after a stranger's. Repair would leave them in doubt. */
final class HeldSince {
    private static final int ENTRIES_PER_LOOKUP = 2_000;

    private record Held(List<String> pair, List<String> profiles, long position) {}

    private final Reversal.Graph graph;
    private final List<Held> found = new ArrayList<>();

    // Positions, by profile ID.
    private final Map<String, Long> firstWrong = new HashMap<>();
    private final Map<String, Long> lastCut = new HashMap<>();

    /** What was erased or has expired is in no profile, so it may have been anybody's. */
    private long lastRemoval;

    private HeldSince(Reversal.Graph graph) {
        this.graph = graph;
    }

    /** Oldest first. One is left out if somebody else has since cut its profile, which may have taken her real first email. */
    static List<List<String>> find(Revert plan, Reversal.Graph graph) {
        var search = new HeldSince(graph);
        List<Revert.Wrong> links = plan.wrongPairs().stream()
                .filter(HeldSince::mayHaveCausedADoubt)
                .toList();
        Map<String, String> ids = search.resolve(links.stream().flatMap(wrong -> wrong.pair().stream()));
        links.forEach(wrong ->
                profilesOf(wrong.pair(), ids).forEach(id -> search.firstWrong.merge(id, wrong.since(), Math::min)));
        List<LogEntry> unread = new ArrayList<>();
        new RangeReader(graph, plan.firstPosition(), graph.position())
                .after(plan.firstPosition())
                .filter(entry ->
                        isRemoval(entry) || isOthersCut(entry) || (!entry.held().isEmpty() && !plan.reverts(entry)))
                .forEach(entry -> {
                    if (isRemoval(entry)) {
                        search.lastRemoval = entry.position();
                        return;
                    }
                    unread.add(entry);
                    if (unread.size() == ENTRIES_PER_LOOKUP) {
                        search.take(unread);
                    }
                });
        search.take(unread);
        return search.found.stream()
                .filter(held -> search.lastRemoval < held.position())
                .filter(held ->
                        held.profiles().stream().allMatch(id -> search.lastCut.getOrDefault(id, 0L) < held.position()))
                .map(Held::pair)
                .toList();
    }

    private void take(List<LogEntry> entries) {
        Map<String, String> ids = resolve(entries.stream().flatMap(entry -> entry.identifiers().stream()));
        for (LogEntry entry : entries) {
            if (isOthersCut(entry)) {
                profilesOf(entry.identifiers(), ids).forEach(id -> lastCut.put(id, entry.position()));
            }
            for (List<String> pair : entry.held()) {
                List<String> profiles = profilesOf(pair, ids);
                if (profiles.size() == 2
                        && profiles.stream()
                                .anyMatch(id -> firstWrong.getOrDefault(id, Long.MAX_VALUE) < entry.position())) {
                    found.add(new Held(pair, profiles, entry.position()));
                }
            }
        }
        entries.clear();
    }

    private Map<String, String> resolve(Stream<String> identifiers) {
        Map<String, String> ids = new HashMap<>();
        Reversal.resolve(graph, identifiers.distinct().toList(), ids::put);
        return ids;
    }

    private static boolean mayHaveCausedADoubt(Revert.Wrong wrong) {
        return wrong.isLinked()
                && (PairNames.haveType(wrong.pair(), "email") || PairNames.haveType(wrong.pair(), "phone"));
    }

    private static boolean isRemoval(LogEntry entry) {
        return (entry.op().equals("erase") || entry.op().equals("expire"))
                && !entry.identifiers().isEmpty();
    }

    private static boolean isOthersCut(LogEntry entry) {
        return (entry.op().equals("unlink")
                        || entry.op().equals("part")
                        || entry.op().equals("hold"))
                && !Revert.hasSent(entry);
    }

    private static List<String> profilesOf(List<String> identifiers, Map<String, String> ids) {
        return identifiers.stream()
                .map(ids::get)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }
}
