package io.idgraph.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the held pairs that a revert must not free. It retracts right pairs too, and the effective log does not show who
 * has repeated them, so a claim that was held beside one must be confirmed. If another key is known to have named the
 * retracted pair, that would have stood without the range, and the claim must be confirmed anew.
 */
final class FreedClaims {
    /** A pair that is still held, as the log spells it. */
    private record Claim(List<String> pair, long position, boolean isBesideARepeat) {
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
    private final Map<List<String>, Long> firstSeenAt = new HashMap<>();
    private final Set<List<String>> standing = new HashSet<>();
    private final Map<List<String>, Claim> claims = new LinkedHashMap<>();
    private final Map<String, Set<List<String>>> repeatedByEnd = new HashMap<>();

    private FreedClaims(Revert plan) {
        this.plan = plan;
        names = plan.names();
    }

    /** The events that put them in doubt, which go before the unlinks. Sending one twice changes nothing. */
    static List<Event> doubtsFor(Revert plan, Reversal.Graph graph) {
        if (plan.wrongPairs().isEmpty()) {
            return List.of();
        }
        var freed = new FreedClaims(plan);
        Welds.logSince(plan, graph).forEach(freed::follow);
        return freed.claims.isEmpty() ? List.of() : freed.doubts(graph);
    }

    /** The pair then needs confirming, also if it had been confirmed. It neither links nor cuts. */
    static Event doubt(String id, List<String> pair) {
        return new Event("retry", Revert.idWith(id, List.of("doubted", "unconfirmed")), null, pair);
    }

    private List<Event> doubts(Reversal.Graph graph) {
        List<List<String>> wrong = plan.freesClaims() ? List.of() : List.copyOf(standing);
        Map<String, String> ids = Reversal.profileIdsOf(
                Stream.concat(wrong.stream(), claims.values().stream().map(Claim::pair)), graph);
        Map<String, Long> wrongSince = new HashMap<>();
        for (List<String> name : wrong) {
            long since = Objects.requireNonNull(firstSeenAt.get(name));
            name.stream().filter(ids::containsKey).forEach(end -> wrongSince.merge(ids.get(end), since, Math::min));
        }
        List<Event> doubts = new ArrayList<>();
        for (Claim claim : claims.values()) {
            boolean mayBeFreed = claim.pair().stream()
                    .anyMatch(end -> wrongSince.getOrDefault(ids.get(end), Long.MAX_VALUE) <= claim.position());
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
                firstSeenAt.putIfAbsent(name, entry.position());
            } else {
                claims.put(name, new Claim(pair, entry.position(), isOthersLink && isBesideARepeat(name)));
            }
        }
        for (List<String> pair : entry.linked()) {
            List<String> name = names.of(pair);
            claims.remove(name);
            if (plan.undoes(entry, pair) || firstSeenAt.containsKey(name)) {
                firstSeenAt.putIfAbsent(name, entry.position());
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
        firstSeenAt.remove(name);
        standing.remove(name);
        claims.remove(name);
    }
}
