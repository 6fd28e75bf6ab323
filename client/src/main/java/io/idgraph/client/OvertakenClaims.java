package io.idgraph.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the claims that only a wrong pair had held, and the later links that gave their identifiers to somebody else.
 * Such a link was judged, but against profiles that lacked the claim. Its retrial would pass it again if the claim is
 * in doubt, so it is put in doubt too. The {@link Welds} must be open by now.
 */
final class OvertakenClaims {
    /** In the ID of such a link's hold. A later run leaves the pair alone, since somebody may have confirmed it. */
    private static final String OVERTOOK = "overtook";

    /** Such a link also loses its confirmation. */
    static final List<String> ANOTHERS = List.of("unconfirmed", OVERTOOK);

    private static final List<String> SECOND = List.of("doubted", OVERTOOK);

    private static final int HELD_KEPT_MAX = 10_000;
    private static final List<String> SHARED_TYPES = List.of("phone", "device", "cookie");

    /** A pair as the log spells it, and where it first came. */
    private record Claim(List<String> pair, long position, boolean wasHeld) {}

    private final Revert plan;
    private final Reversal.Graph graph;
    private final PairNames names;
    private final Map<String, String> profileIds = new HashMap<>();
    private final Map<String, List<Revert.Wrong>> wrongByProfile = new HashMap<>();

    // All by the pair's name.
    private final Set<List<String>> held = new HashSet<>();
    private final Set<List<String>> links = new HashSet<>();
    private final Set<List<String>> wrong = new HashSet<>();
    private final Set<List<String>> settled = new HashSet<>();
    private final Map<List<String>, Claim> asTheyCame = new LinkedHashMap<>();

    private OvertakenClaims(Revert plan, Reversal.Graph graph) {
        this.plan = plan;
        this.graph = graph;
        names = plan.names();
    }

    static List<Welds.Retrial> find(Revert plan, Reversal.Graph graph) {
        var claims = new OvertakenClaims(plan, graph);
        claims.findTouched();
        if (!claims.wrongByProfile.isEmpty()) {
            claims.findHeld();
        }
        if (claims.held.isEmpty()) {
            return List.of();
        }
        Welds.logSince(plan, graph).forEach(claims::date);
        return claims.replay();
    }

    private void findTouched() {
        var finished = new FinishedRuns(plan, plan.hasEarlierEnds() ? Welds.logSince(plan, graph) : Stream.empty());
        List<Revert.Wrong> unfinished = plan.wrongPairs().stream()
                .filter(each -> each.isLinked() && finished.with(each).isEmpty())
                .toList();
        profileIds.putAll(Reversal.profileIdsOf(unfinished.stream().map(Revert.Wrong::pair), graph));
        for (Revert.Wrong each : unfinished) {
            each.pair().stream()
                    .flatMap(end -> Stream.ofNullable(profileIds.get(end)))
                    .forEach(id -> wrongByProfile
                            .computeIfAbsent(id, unused -> new ArrayList<>())
                            .add(each));
        }
    }

    private void findHeld() {
        List<List<String>> pairs = new ArrayList<>();
        Deque<String> unread = new ArrayDeque<>();
        Welds.logSince(plan, graph).filter(entry -> !plan.reverts(entry)).forEach(entry -> {
            if (entry.op().equals("hold") && plan.hasSent(entry) && !isOfOvertaker(entry)) {
                pairs.add(entry.identifiers()); // A weld can lose its retrial to a doubt that it owes to a wrong pair.
            }
            entry.held().stream().filter(pair -> !plan.undoes(entry, pair)).forEach(pairs::add);
            if (pairs.size() >= HELD_KEPT_MAX) {
                keepTouched(pairs, unread);
            }
        });
        keepTouched(pairs, unread);
        readLinks(unread);
    }

    private void keepTouched(List<List<String>> pairs, Deque<String> unread) {
        Map<String, String> ids = Reversal.profileIdsOf(pairs.stream(), graph);
        for (List<String> pair : pairs) {
            if (ids.keySet().containsAll(pair) && pair.stream().map(ids::get).anyMatch(wrongByProfile::containsKey)) {
                held.add(names.of(pair));
                pair.forEach(end -> profileIds.put(end, ids.get(end)));
                unread.addAll(pair);
            }
        }
        pairs.clear();
    }

    /** Of these identifiers' profiles, and of all that wrong pairs had joined to them. */
    private void readLinks(Deque<String> unread) {
        Set<String> read = new HashSet<>();
        while (!unread.isEmpty()) {
            String member = unread.remove();
            String id = profileIds.get(member);
            if (id != null && read.add(id)) {
                graph.links(member).pairs().forEach(pair -> links.add(names.of(pair)));
                for (Revert.Wrong each : wrongByProfile.getOrDefault(id, List.of())) {
                    wrong.add(names.of(each.pair()));
                    unread.addAll(each.pair());
                }
            }
        }
    }

    private void date(LogEntry entry) {
        List<List<String>> named = names.ofAllPairs(entry);
        if (isOfOvertaker(entry) || entry.op().equals("release")) {
            named.stream().filter(links::contains).forEach(settled::add);
        } else if (entry.op().equals("unlink") && !plan.hasSent(entry)) {
            named.stream().filter(name -> !wrong.contains(name)).forEach(asTheyCame::remove);
        }
        for (List<String> pair : entry.allPairs()) {
            List<String> name = names.of(pair);
            boolean isLinked = hasPair(entry.linked(), pair);
            boolean isNew = hasPair(entry.held(), pair) || (isLinked && !hasPair(entry.wereHeld(), pair));
            boolean counts = plan.undoes(entry, pair)
                    ? isLinked && wrong.contains(name)
                    : isNew && (held.contains(name) || links.contains(name)) && !plan.wasLinkedBefore(name);
            if (counts) {
                asTheyCame.putIfAbsent(name, new Claim(pair, entry.position(), !isLinked));
            }
        }
    }

    private static boolean isOfOvertaker(LogEntry entry) {
        return entry.op().equals("hold") && entry.id() != null && entry.id().endsWith(OVERTOOK);
    }

    private static boolean hasPair(List<List<String>> pairs, List<String> pair) {
        return pairs.stream().anyMatch(pair::containsAll);
    }

    /** Joins the pairs again in their order: with the wrong ones, without them, and with the claims in their place. */
    private List<Welds.Retrial> replay() {
        var with = new People();
        var without = new People();
        var instead = new People();
        links.stream()
                .filter(name -> !asTheyCame.containsKey(name))
                .forEach(name -> Stream.of(with, without, instead).forEach(people -> people.join(name)));
        List<Claim> claims = new ArrayList<>();
        List<Welds.Weld> overtakers = new ArrayList<>();
        asTheyCame.forEach((name, claim) -> {
            if (links.contains(name)) {
                boolean linkedLater = claim.wasHeld() && with.clash(name);
                boolean isAnothers = goesToAnother(name, without, instead);
                if (!settled.contains(name) && (isAnothers || (instead.clash(name) && !without.clash(name)))) {
                    overtakers.add(
                            new Welds.Weld(claim.pair(), claim.position(), false, isAnothers ? ANOTHERS : SECOND));
                } else if (linkedLater) {
                    claims.add(claim);
                    instead.join(name);
                } else {
                    without.join(name);
                    instead.join(name);
                }
                if (!linkedLater) {
                    with.join(name);
                }
            } else if (wrong.contains(name)) {
                with.join(name);
            } else if ((!claim.wasHeld() || with.clash(name)) && !instead.clash(name) && !isShared(name, instead)) {
                claims.add(claim);
                instead.join(name);
            }
        });
        links.forEach(with::join);
        claims.forEach(claim -> with.join(names.of(claim.pair())));
        Map<String, List<Welds.Weld>> overtakersByRoot = grouped(overtakers, Welds.Weld::pair, with);
        return grouped(claims, Claim::pair, with).entrySet().stream()
                .flatMap(each -> retrialOf(each.getValue(), overtakersByRoot.getOrDefault(each.getKey(), List.of())))
                .toList();
    }

    /** Otherwise the link only brings a second email or phone, which its confirmation may pass. */
    private static boolean goesToAnother(List<String> name, People without, People instead) {
        return (instead.areTwoLogins(name) && !without.areTwoLogins(name))
                || (instead.areTwoPeople(name)
                        && name.stream().anyMatch(end -> !without.isSomebodys(end))
                        && (instead.clash(name) || isShared(name, instead)));
    }

    private static boolean isShared(List<String> name, People people) {
        return people.areTwoPeople(name) && SHARED_TYPES.stream().anyMatch(type -> PairNames.haveType(name, type));
    }

    private <T> Map<String, List<T>> grouped(List<T> all, Function<T, List<String>> pairOf, People people) {
        return all.stream()
                .collect(Collectors.groupingBy(
                        each -> people.rootOf(names.of(pairOf.apply(each).get(0))),
                        LinkedHashMap::new,
                        Collectors.toList()));
    }

    /** A try tells the rules that an email or phone is a login's first. Even if it stays held, no other login then takes it. */
    private Stream<Welds.Retrial> retrialOf(List<Claim> claims, List<Welds.Weld> overtakers) {
        List<List<String>> tries = Stream.concat(
                        claims.stream().map(Claim::pair), overtakers.stream().map(Welds.Weld::pair))
                .filter(pair -> !overtakers.isEmpty()
                        || (!links.contains(names.of(pair)) && pair.stream().allMatch(People::isPersonal)))
                .toList();
        return tries.stream().limit(1).map(first -> new Welds.Retrial(first.get(0), overtakers, tries));
    }
}
