package io.idgraph.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the held pairs that a revert must not free. A pair that another key has named too would have stood without the
 * range, and so would the holds beside it. It goes all the same, since that key may only have echoed it.
 */
final class FreedClaims {
    private final Revert plan;
    private final PairNames names;

    // All by the pair's name.
    private final Set<List<String>> standing = new HashSet<>();
    private final Map<List<String>, Event> doubts = new LinkedHashMap<>();

    private final Map<String, Set<List<String>>> repeatedByEnd = new HashMap<>();

    private FreedClaims(Revert plan) {
        this.plan = plan;
        names = plan.names();
    }

    /** The events that put them in doubt, which go before the unlinks. Sending one twice changes nothing. */
    static List<Event> doubtsFor(Revert plan, Reversal.Graph graph) {
        if (plan.linkedPairs() == 0) {
            return List.of();
        }
        var claims = new FreedClaims(plan);
        Welds.logSince(plan, graph).forEach(claims::follow);
        Set<String> known = Reversal.profileIdsOf(
                        claims.doubts.values().stream().map(Event::identifiers), graph)
                .keySet();
        // An event must not put an erased identifier in the log again.
        return claims.doubts.values().stream()
                .filter(doubt -> known.containsAll(doubt.identifiers()))
                .toList();
    }

    /** The pair then needs confirming, also if it had been confirmed. It neither links nor cuts. */
    static Event doubt(String id, List<String> pair) {
        return new Event("retry", Revert.idWith(id, List.of("doubted", "unconfirmed")), null, pair);
    }

    private void follow(LogEntry entry) {
        if (entry.op().equals("unlink")) {
            names.ofAllPairs(entry).forEach(this::forget);
        } else if (entry.op().equals("link") && !plan.reverts(entry)) {
            names.ofAllPairs(entry).stream().filter(standing::contains).forEach(this::noteRepeat);
            for (List<String> pair : entry.held()) {
                if (isBesideARepeat(names.of(pair)) && !plan.undoes(entry, pair)) {
                    doubts.put(names.of(pair), doubt("revert-" + entry.position(), pair));
                }
            }
        }
        for (List<String> pair : entry.linked()) {
            doubts.remove(names.of(pair));
            if (plan.undoes(entry, pair)) {
                standing.add(names.of(pair));
            }
        }
    }

    private void noteRepeat(List<String> name) {
        name.forEach(end ->
                repeatedByEnd.computeIfAbsent(end, unused -> new HashSet<>()).add(name));
    }

    private boolean isBesideARepeat(List<String> name) {
        return name.stream()
                .flatMap(end -> repeatedByEnd.getOrDefault(end, Set.of()).stream())
                .anyMatch(standing::contains);
    }

    private void forget(List<String> name) {
        standing.remove(name);
        doubts.remove(name);
    }
}
