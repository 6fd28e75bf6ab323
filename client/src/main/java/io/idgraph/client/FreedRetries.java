package io.idgraph.client;

import io.idgraph.client.FreedClaims.Claim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The retries that repair would not make after a revert that frees claims. It leaves an alias's pairs alone, and cannot know
 * that a login's email or phone was doubted only for a wrong one.
 */
record FreedRetries(Revert plan, Reversal.Graph graph) {
    private static final List<String> CONTACTS = List.of("email", "phone");

    /** In the order in which the pairs came. */
    List<Event> of(Collection<Claim> held) {
        return withoutRivals(heldByWrongPairs(held)).stream()
                .map(claim -> new Event(
                        "retry", Revert.idWith("revert-" + claim.position(), List.of("freed")), null, claim.pair()))
                .toList();
    }

    private List<Claim> heldByWrongPairs(Collection<Claim> held) {
        Map<String, List<Revert.Wrong>> wrongByEnd = new HashMap<>();
        plan.wrongPairs().stream()
                .filter(Revert.Wrong::isLinked)
                .forEach(wrong -> wrong.pair()
                        .forEach(end -> wrongByEnd
                                .computeIfAbsent(end, unused -> new ArrayList<>())
                                .add(wrong)));
        Map<String, String> ids = Reversal.profileIdsOf(held.stream().map(Claim::pair), graph);
        Set<String> mayGainAContact = new HashSet<>();
        Set<String> claimed = new HashSet<>();
        List<Claim> found = new ArrayList<>();
        for (Claim claim : held) {
            List<String> pair = claim.pair();
            boolean isFreed = pair.stream()
                    .anyMatch(end -> wrongByEnd.getOrDefault(end, List.of()).stream()
                            .anyMatch(
                                    wrong -> wrong.since() < claim.position() && mayHaveHeld(wrong.pair(), pair, end)));
            boolean isOfLogin = contactOfLogin(pair).isPresent();
            List<String> wanted =
                    pair.stream().filter(end -> !end.startsWith("login:")).toList();
            if (isFreed
                    && !(isOfLogin && FreedClaims.touches(wanted, claimed, ids))
                    && !claim.isBesideARepeat()
                    && ids.keySet().containsAll(pair)
                    && !(isOfLogin && FreedClaims.touches(pair, mayGainAContact, ids))) {
                found.add(claim);
            }
            wanted.stream().map(ids::get).filter(Objects::nonNull).forEach(claimed::add);
            // The rules count a login's own pairs, but not what a card would have brought her before them.
            if (!isOfLogin && pair.stream().anyMatch(FreedRetries::isOfOwnType)) {
                pair.stream().map(ids::get).filter(Objects::nonNull).forEach(mayGainAContact::add);
            }
        }
        return found;
    }

    /**
     * Only the earliest claim may be freed, and that need not be a held one: while a wrong pair stood, it may have changed
     * nothing. So this reads the whole log, and frees none if that no longer reaches back.
     */
    private List<Claim> withoutRivals(List<Claim> claims) {
        if (claims.isEmpty()) {
            return claims;
        }
        Set<Claim> beaten = new HashSet<>();
        Map<String, List<Claim>> watchers = new HashMap<>();
        for (Claim claim : claims) {
            List<String> watched = throughWhichARivalComes(claim.pair());
            if (watched.isEmpty()) {
                beaten.add(claim);
            }
            watched.forEach(each -> watchers.computeIfAbsent(plan.names().of(each), unused -> new ArrayList<>())
                    .add(claim));
        }
        long last = claims.stream().mapToLong(Claim::position).max().orElseThrow();
        try {
            new RangeReader(graph::wholeLog, plan.firstPosition(), last)
                    .after(plan.firstPosition() - 1)
                    .filter(entry -> entry.op().equals("link") && !plan.reverts(entry))
                    .forEach(link -> link.identifiers().stream()
                            .flatMap(each -> watchers.getOrDefault(plan.names().of(each), List.of()).stream())
                            .filter(claim -> isRival(link, claim))
                            .forEach(beaten::add));
        } catch (IdgraphException e) {
            if (e.status() != 410) {
                throw e;
            }
            return List.of();
        }
        return claims.stream().filter(claim -> !beaten.contains(claim)).toList();
    }

    /** The login's whole profile, or else the alias or card. Empty if they cannot be listed. */
    private List<String> throughWhichARivalComes(List<String> pair) {
        if (contactOfLogin(pair).isEmpty()) {
            return pair.stream().filter(FreedRetries::isOfOwnType).toList();
        }
        String login = pair.get(pair.get(0).startsWith("login:") ? 0 : 1);
        Reversal.Links links = graph.links(login);
        return links.truncated()
                ? List.of()
                : Stream.concat(Stream.of(login), links.pairs().stream().flatMap(List::stream))
                        .distinct()
                        .toList();
    }

    private boolean isRival(LogEntry link, Claim claim) {
        if (link.position() >= claim.position()) {
            return false;
        }
        List<String> others = new ArrayList<>(plan.names().of(link.identifiers()));
        others.removeAll(plan.names().of(claim.pair()));
        return contactOfLogin(claim.pair())
                .map(type -> PairNames.haveType(others, type))
                .orElse(!others.isEmpty());
    }

    private static boolean mayHaveHeld(List<String> wrong, List<String> claim, String sharedEnd) {
        return PairNames.haveType(List.of(sharedEnd), "login")
                ? contactOfLogin(claim)
                        .filter(type -> PairNames.haveType(wrong, type))
                        .isPresent()
                : isOfOwnType(sharedEnd);
    }

    /** The type of its other end, if it is a login's pair with an email or a phone. */
    private static Optional<String> contactOfLogin(List<String> pair) {
        return CONTACTS.stream()
                .filter(type -> PairNames.haveType(pair, "login") && PairNames.haveType(pair, type))
                .findFirst();
    }

    private static boolean isOfOwnType(String identifier) {
        return Stream.of("login", "email", "phone", "device", "cookie")
                .noneMatch(type -> PairNames.haveType(List.of(identifier), type));
    }
}
