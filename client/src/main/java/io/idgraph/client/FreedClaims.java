package io.idgraph.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the held pairs that a revert must not free. It retracts right pairs too, and the effective log does not show who
 * has repeated them, so a claim that was held beside one must be confirmed. If another key is known to have named the
 * retracted pair, that would have stood without the range, and the claim must be confirmed anew.
 */
final class FreedClaims {
    /** A pair that is still held, as the cluster spells it. */
    record Claim(List<String> pair, long position, boolean isBesideARepeat) {
        Event doubt() {
            String id = "revert-" + position;
            return isBesideARepeat
                    ? FreedClaims.doubt(id, pair)
                    : new Event("retry", Revert.idWith(id, List.of("doubted")), null, pair);
        }
    }

    private final Revert plan;
    private final PairNames names;

    // All by the pair's name. The first two have the wrong pairs that are not retracted yet.
    private final Set<List<String>> undone = new HashSet<>();
    private final Set<List<String>> standing = new HashSet<>();
    private final Map<List<String>, Claim> claims = new LinkedHashMap<>();
    private final Map<String, Set<List<String>>> repeatedByEnd = new HashMap<>();

    private FreedClaims(Revert plan) {
        this.plan = plan;
        names = plan.names();
    }

    static FreedClaims find(Revert plan, Reversal.Graph graph) {
        var freed = new FreedClaims(plan);
        if (plan.wrongPairs().isEmpty()) {
            return freed;
        }
        if (!plan.freesClaims()) {
            freed.findOlder(graph); // First, so that the log has those that come meanwhile.
        }
        Welds.logSince(plan, graph).forEach(freed::follow);
        return freed;
    }

    List<Event> retries(Reversal.Graph graph) {
        return plan.freesClaims() ? new FreedRetries(plan, graph).of(claims.values()) : List.of();
    }

    /** The pair then needs confirming, also if it had been confirmed. It neither links nor cuts. */
    static Event doubt(String id, List<String> pair) {
        return new Event("retry", Revert.idWith(id, List.of("doubted", "unconfirmed")), null, pair);
    }

    /** One that was first held before the range, for a reason that has gone since, is in no entry that the plan reads. */
    private void findOlder(Reversal.Graph graph) {
        Set<String> profiles =
                Set.copyOf(Reversal.profileIdsOf(plan.wrongPairs().stream().map(Revert.Wrong::pair), graph)
                        .values());
        graph.claims().forEach(page -> {
            Map<String, String> ids = Reversal.profileIdsOf(page.stream(), graph);
            page.stream()
                    .filter(pair -> touches(pair, profiles, ids))
                    .forEach(pair -> claims.put(names.of(pair), new Claim(pair, plan.firstPosition(), false)));
        });
    }

    static boolean touches(List<String> pair, Set<String> profiles, Map<String, String> ids) {
        return pair.stream().filter(ids::containsKey).map(ids::get).anyMatch(profiles::contains);
    }

    /** The events that put them in doubt, which go before the unlinks. Sending one twice changes nothing. */
    List<Event> doubts(Reversal.Graph graph) {
        if (claims.isEmpty()) {
            return List.of();
        }
        List<List<String>> wrong = plan.freesClaims() ? List.of() : List.copyOf(standing);
        Map<String, String> ids = Reversal.profileIdsOf(
                Stream.concat(wrong.stream(), claims.values().stream().map(Claim::pair)), graph);
        Set<String> profiles = wrong.stream()
                .flatMap(List::stream)
                .filter(ids::containsKey)
                .map(ids::get)
                .collect(Collectors.toSet());
        List<Event> doubts = new ArrayList<>();
        for (Claim claim : claims.values()) {
            boolean mayBeFreed = touches(claim.pair(), profiles, ids);
            // An event must not put an erased identifier in the log again.
            if ((mayBeFreed || claim.isBesideARepeat()) && ids.keySet().containsAll(claim.pair())) {
                doubts.add(claim.doubt());
            }
        }
        return doubts;
    }

    private void follow(LogEntry entry) {
        boolean isOthersLink = entry.op().equals("link") && !plan.reverts(entry);
        if (entry.op().equals("unlink")) {
            names.ofAllPairs(entry).forEach(this::forget);
        } else if (isOthersLink) {
            names.ofAllPairs(entry).stream().filter(standing::contains).forEach(this::noteRepeat);
        }
        for (List<String> pair : entry.held()) {
            List<String> name = names.of(pair);
            if (plan.undoes(entry, pair)) {
                undone.add(name);
                claims.remove(name);
            } else {
                claims.put(name, new Claim(pair, entry.position(), isOthersLink && isBesideARepeat(name)));
            }
        }
        for (List<String> pair : entry.linked()) {
            List<String> name = names.of(pair);
            claims.remove(name);
            if (plan.undoes(entry, pair) || undone.contains(name)) {
                undone.add(name);
                standing.add(name);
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
        undone.remove(name);
        standing.remove(name);
        claims.remove(name);
    }
}
