package io.idgraph.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the welds that a revert's unlinks have left. The rules do not judge a pair whose ends share a profile. A weld is
 * one that linked so during a wrong merge, and now holds that merge together. An introduction that needed a wrong pair
 * is one too, and so is a pair that might have been provisional without a wrong one.
 */
final class Welds {
    private static final int SUSPECTS_KEPT_MAX = 10_000;
    private static final List<String> DEFERRED = List.of("deferred");

    record Weld(List<String> pair, long position, boolean isWithin, List<String> was) {}

    /** One profile's welds, and the pairs to try once those are held, in the order in which they came. */
    record Retrial(String member, List<Weld> welds, List<List<String>> tries) {}

    private record Held(List<String> pair, long position) {}

    /** A profile that has an end of a retracted pair. */
    private static final class Touched {
        final String member;
        final Set<List<String>> links = new LinkedHashSet<>();
        final Map<List<String>, Weld> linkedSince = new LinkedHashMap<>();
        final Set<List<String>> introductions = new HashSet<>();
        final Map<List<String>, Held> heldSince = new LinkedHashMap<>();
        /** The log lists an event's pairs strongest first, as the rules tried them. */
        final Map<Held, Integer> turns = new HashMap<>();

        final FormerLinks formerLinks = new FormerLinks();
        final List<Weld> welds = new ArrayList<>();
        /** Pairs that a block had cut while the finished runs looked, and that are back. */
        final Set<List<String>> missed = new HashSet<>();

        FinishedRuns.@Nullable Ends finished;
        long firstWrong = Long.MAX_VALUE;
        /** Of the wrong pairs that no run has finished with. */
        long firstUnfinished = Long.MAX_VALUE;
        /** From then on a wrong pair has made an introduction final. */
        long finalFrom = Long.MAX_VALUE;

        long lastCut;
        int wrongEnds;
        boolean isTruncated;

        Touched(String member) {
            this.member = member;
        }
    }

    private record Step(long position, Runnable replay) {}

    private final Revert plan;
    private final Reversal.Graph graph;
    private final FinishedRuns finishedRuns;
    private final PairNames names;
    private final Map<String, Touched> byId = new HashMap<>();
    private final Map<String, Touched> byMember = new HashMap<>();
    private final Set<Touched> suspected = new LinkedHashSet<>();
    private final Map<List<String>, Weld> cutByBlocks = new LinkedHashMap<>();
    private final Map<List<String>, Event> missingRetries = new LinkedHashMap<>();

    private Welds(Revert plan, Reversal.Graph graph) {
        this.plan = plan;
        this.graph = graph;
        names = plan.names();
        finishedRuns = new FinishedRuns(plan, plan.hasEarlierEnds() ? log() : Stream.empty());
    }

    static Welds find(Revert plan, Reversal.Graph graph) {
        var welds = new Welds(plan, graph);
        welds.findTouched();
        welds.findSuspected();
        if (!welds.suspected.isEmpty()) {
            // In this order, so that no link is newer than the log and passes for an old one.
            welds.suspected.forEach(welds::readLinks);
            welds.dateLinks();
            welds.replay();
        }
        return welds;
    }

    /** By profile, oldest first. One that linked after a revert last cut its profile is listed only beside an earlier one. */
    List<Retrial> found() {
        List<Touched> welded = suspected.stream()
                .filter(profile -> profile.welds.stream().anyMatch(weld -> weld.position() < profile.lastCut))
                .toList();
        // A retry must not put an erased identifier in the log again.
        Set<String> known = new HashSet<>();
        resolve(
                welded.stream()
                        .flatMap(Welds::rivalsIn)
                        .flatMap(rival -> rival.pair().stream())
                        .distinct()
                        .toList(),
                (end, id) -> known.add(end));
        return welded.stream().map(profile -> retrialOf(profile, known)).toList();
    }

    private Retrial retrialOf(Touched profile, Set<String> known) {
        Stream<Held> welds = profile.welds.stream().map(weld -> new Held(weld.pair(), weld.position()));
        Stream<Held> rivals = rivalsIn(profile).filter(rival -> known.containsAll(rival.pair()));
        Comparator<Held> asTheyCame = Comparator.comparingLong(Held::position)
                .thenComparingInt(held -> profile.turns.getOrDefault(named(held), 0));
        Optional<Held> firstRival = rivalsIn(profile).min(asTheyCame);
        Predicate<Weld> isBeforeRivals = weld -> firstRival
                .map(rival -> asTheyCame.compare(new Held(weld.pair(), weld.position()), rival) < 0)
                .orElse(true);
        return new Retrial(
                profile.member,
                profile.welds.stream()
                        .map(weld -> haveLoginAndEmail(weld.pair()) && isBeforeRivals.test(weld) ? asFirst(weld) : weld)
                        .toList(),
                Stream.concat(welds, rivals).sorted(asTheyCame).map(Held::pair).toList());
    }

    /** A login's own pair with an email, from before any rival, would have made that its first without the range too. */
    private static Weld asFirst(Weld weld) {
        List<String> was =
                Stream.concat(weld.was().stream(), Stream.of("first")).toList();
        return new Weld(weld.pair(), weld.position(), weld.isWithin(), was);
    }

    /** The pairs that only the wrong merge may have held. */
    private static Stream<Held> rivalsIn(Touched profile) {
        return profile.heldSince.entrySet().stream()
                .filter(held ->
                        !profile.links.contains(held.getKey()) && !profile.linkedSince.containsKey(held.getKey()))
                .map(Map.Entry::getValue);
    }

    /** The pairs that may be welds once an unblock brings them back unjudged. */
    List<Retrial> cutByBlocks() {
        Set<String> known = new HashSet<>();
        Set<String> touched = new HashSet<>();
        resolve(
                cutByBlocks.values().stream()
                        .flatMap(cut -> cut.pair().stream())
                        .distinct()
                        .toList(),
                (end, id) -> {
                    known.add(end);
                    Touched profile = byId.get(id);
                    if (profile != null && profile.firstUnfinished != Long.MAX_VALUE) {
                        touched.add(end);
                    }
                });
        return cutByBlocks.values().stream()
                .filter(cut ->
                        known.containsAll(cut.pair()) && cut.pair().stream().anyMatch(touched::contains))
                .map(cut -> new Retrial(cut.pair().get(0), List.of(cut), List.of(cut.pair())))
                .toList();
    }

    /** For the holds of a run that was interrupted. One that changed nothing is not in the log, and comes again too. */
    List<Event> missingRetries() {
        return Reversal.withKnownEnds(List.copyOf(missingRetries.values()), graph);
    }

    long stillConnected() {
        return plan.wrongPairs().stream().filter(this::isStillConnected).count();
    }

    private boolean isStillConnected(Revert.Wrong wrong) {
        List<Touched> ends = profilesOf(wrong.pair()).toList();
        return wrong.isLinked() && ends.size() == 2 && ends.get(0).equals(ends.get(1));
    }

    private static boolean haveLoginAndEmail(List<String> identifiers) {
        return PairNames.haveType(identifiers, "login") && PairNames.haveType(identifiers, "email");
    }

    private void findTouched() {
        resolve(
                plan.wrongPairs().stream()
                        .flatMap(wrong -> wrong.pair().stream())
                        .distinct()
                        .toList(),
                (end, id) -> byMember.put(names.of(end), byId.computeIfAbsent(id, unused -> new Touched(end))));
        for (Revert.Wrong wrong : plan.wrongPairs()) {
            profilesOf(wrong.pair()).forEach(profile -> {
                profile.wrongEnds++;
                profile.firstWrong = Math.min(profile.firstWrong, wrong.since());
                FinishedRuns.Ends ends = finishedRuns.with(wrong).orElse(null);
                if (ends != null) {
                    profile.finished = profile.finished == null ? ends : profile.finished.and(ends);
                    return;
                }
                profile.firstUnfinished = Math.min(profile.firstUnfinished, wrong.since());
                if (wrong.was().contains("introduced") && isStillConnected(wrong)) {
                    profile.finalFrom = Math.min(profile.finalFrom, wrong.since());
                }
            });
        }
    }

    /** Most touched profiles have gained no link that could be a weld, and their links need not be read. */
    private void findSuspected() {
        Map<String, Boolean> newlyLinked = new LinkedHashMap<>();
        log().forEach(entry -> {
            noteRetries(entry);
            for (List<String> pair : entry.linked()) {
                if (!plan.undoes(entry, pair)) {
                    newlyLinked.merge(pair.get(0), neededOthers(entry, pair), Boolean::logicalOr);
                    noteIfBlocked(entry, pair);
                }
            }
            if (entry.op().equals("release")) {
                names.ofAllPairs(entry).forEach(cutByBlocks::remove);
            }
            if (newlyLinked.size() >= SUSPECTS_KEPT_MAX) {
                suspect(newlyLinked);
            }
        });
        suspect(newlyLinked);
    }

    /** Entries of the fourth edition do not say what linked within a profile. A way through wrong pairs has two ends. */
    private void suspect(Map<String, Boolean> newlyLinked) {
        resolve(newlyLinked.keySet(), (end, id) -> {
            Touched profile = byId.get(id);
            if (profile != null && (profile.wrongEnds > 1 || newlyLinked.getOrDefault(end, false))) {
                suspected.add(profile);
                byMember.put(names.of(end), profile);
            }
        });
        newlyLinked.clear();
    }

    private static boolean neededOthers(LogEntry entry, List<String> pair) {
        return entry.within().contains(pair) || entry.introductions().contains(pair);
    }

    private void noteIfBlocked(LogEntry entry, List<String> pair) {
        List<String> name = names.of(pair);
        if (neededOthers(entry, pair) && plan.hasBlockedEnd(name) && !plan.wasLinkedBefore(name)) {
            cutByBlocks.put(name, new Weld(pair, entry.position(), true, DEFERRED));
        }
    }

    private void noteRetries(LogEntry entry) {
        if (entry.op().equals("hold") && plan.hasSent(entry)) {
            missingRetries.put(
                    names.of(entry.identifiers()), new Event("retry", entry.id(), null, entry.identifiers()));
        } else if (entry.op().equals("retry")) {
            missingRetries.remove(names.of(entry.identifiers()));
        }
    }

    private void readLinks(Touched profile) {
        Reversal.Links links = graph.links(profile.member);
        profile.isTruncated = links.truncated();
        links.pairs().forEach(pair -> profile.links.add(names.of(pair)));
        profile.links.forEach(name -> name.forEach(end -> byMember.put(end, profile)));
    }

    private void dateLinks() {
        var earlierLinks = new EarlierLinks(names);
        log().forEach(entry -> {
            if (entry.op().equals("release")) {
                profilesOf(entry.identifiers())
                        .forEach(profile -> names.ofAllPairs(entry).forEach(profile.linkedSince::remove));
            } else if (plan.hasSent(entry) && !entry.op().equals("retry")) {
                profilesOf(entry.identifiers()).forEach(profile -> profile.lastCut = entry.position());
            } else {
                for (List<String> pair : entry.linked()) {
                    profilesOf(pair)
                            .findFirst()
                            .ifPresent(profile -> date(profile, entry, pair, earlierLinks.beforeLink(entry, pair)));
                }
                if (entry.op().equals("link") && !plan.reverts(entry)) {
                    entry.allPairs().forEach(pair -> noteHeld(new Held(pair, entry.position())));
                }
            }
            noteFormerLinks(entry);
            earlierLinks.follow(entry);
        });
    }

    private void noteFormerLinks(LogEntry entry) {
        for (List<String> pair : entry.linked()) {
            // A cut pair returns unjudged.
            boolean isSound =
                    !neededOthers(entry, pair) && !entry.wereCut().contains(pair) && !plan.undoes(entry, pair);
            formerLinksOf(pair).forEach(former -> former.noteLink(names.of(pair), entry.position(), isSound));
        }
        for (LogEntry.Before cut : entry.op().equals("unlink") ? entry.before() : List.<LogEntry.Before>of()) {
            List<String> name = names.of(cut.pair());
            if (plan.hasSent(entry)) {
                formerLinksOf(name).forEach(former -> former.forget(name));
            } else {
                formerLinksOf(name).forEach(former -> former.noteUnlink(name, cut.linkedUntil()));
            }
        }
    }

    private Stream<FormerLinks> formerLinksOf(List<String> pair) {
        return profilesOf(pair).filter(suspected::contains).map(profile -> profile.formerLinks);
    }

    private void noteHeld(Held held) {
        profilesOf(held.pair())
                .filter(profile -> suspected.contains(profile) && profile.firstWrong <= held.position())
                .forEach(profile -> {
                    profile.heldSince.putIfAbsent(names.of(held.pair()), held);
                    profile.turns.putIfAbsent(named(held), profile.turns.size());
                });
    }

    private Held named(Held held) {
        return new Held(names.of(held.pair()), held.position());
    }

    private void date(Touched profile, LogEntry entry, List<String> pair, long linkedUntil) {
        List<String> name = names.of(pair);
        Weld before = profile.linkedSince.get(name);
        boolean isWithin = entry.within().contains(pair);
        // In doubt it must not pass where a blocked pair would not.
        List<String> was = entry.stateOf(pair)
                .map(LogEntry.Before::was)
                .orElse(entry.wereHeld().contains(pair) ? DEFERRED : List.of());
        if (entry.introductions().contains(pair)) {
            profile.introductions.add(name);
        }
        if (profile.finished != null
                && entry.wereCut().contains(pair)
                && profile.finished.missed(linkedUntil, entry.position())) {
            profile.missed.add(name);
        }
        if (before != null && entry.wereCut().contains(pair)) {
            // An unblock brings a pair back unjudged, so a weld stays one.
            long position = isWithin && !before.isWithin() ? entry.position() : before.position();
            profile.linkedSince.put(
                    name, new Weld(pair, position, isWithin || before.isWithin(), isWithin ? was : before.was()));
        } else if (!plan.wasLinkedBefore(name)
                && !plan.undoes(entry, pair)
                && (before != null || linkedUntil < plan.firstPosition())) {
            profile.linkedSince.remove(name);
            profile.linkedSince.put(name, new Weld(pair, entry.position(), isWithin, was));
        }
    }

    /** Joins the links again in their order, with and without the wrong ones. */
    private void replay() {
        var with = new Components();
        var without = new Components();
        byMember.forEach((member, profile) -> {
            if (!suspected.contains(profile)) {
                with.join(List.of(member, names.of(profile.member)));
            }
        });
        List<Step> steps = new ArrayList<>();
        plan.wrongPairs().stream()
                .filter(Revert.Wrong::isLinked)
                .forEach(wrong -> steps.add(new Step(wrong.since(), () -> with.join(names.of(wrong.pair())))));
        for (Touched profile : suspected) {
            profile.linkedSince.keySet().removeIf(name -> !profile.isTruncated && !profile.links.contains(name));
            profile.links.stream()
                    .filter(name -> !profile.linkedSince.containsKey(name))
                    .forEach(name -> {
                        with.join(name);
                        without.join(name);
                    });
            // Entries of the fourth edition do not say that one linked within a wrong merge.
            profile.formerLinks.forEachNewer((name, position) -> steps.add(new Step(position, () -> {
                if (with.joins(name)) {
                    profile.formerLinks.forget(name);
                }
            })));
            profile.linkedSince.forEach((name, link) -> steps.add(new Step(link.position(), () -> {
                boolean neededOthers = link.isWithin()
                        || with.joins(name)
                        || (profile.introductions.contains(name) && !joinsLoginAndEmail(profile, name, without));
                long wrongFrom = profile.missed.contains(name) ? profile.firstWrong : profile.firstUnfinished;
                if (neededOthers
                        && link.position() >= wrongFrom
                        && !without.joinsWith(name, profile.formerLinks.standingAt(link.position()))) {
                    profile.welds.add(link);
                } else if (link.isWithin() && link.position() >= profile.finalFrom) {
                    profile.welds.add(link);
                } else if (profile.links.contains(name)) {
                    without.join(name);
                }
                with.join(name);
            })));
        }
        steps.sort(Comparator.comparingLong(Step::position));
        steps.forEach(step -> step.replay().run());
    }

    private static boolean joinsLoginAndEmail(Touched profile, List<String> name, Components components) {
        List<String> joined = profile.links.stream()
                .flatMap(List::stream)
                .filter(member -> name.stream().anyMatch(end -> components.joins(List.of(member, end))))
                .toList();
        return haveLoginAndEmail(joined);
    }

    private Stream<Touched> profilesOf(List<String> identifiers) {
        return identifiers.stream().flatMap(each -> Stream.ofNullable(byMember.get(names.of(each))));
    }

    private void resolve(Collection<String> identifiers, BiConsumer<String, String> withProfileId) {
        Reversal.profileIdsOf(Stream.of(identifiers), graph).forEach(withProfileId);
    }

    private Stream<LogEntry> log() {
        return logSince(plan, graph);
    }

    /** From the range's first entry to the present. */
    static Stream<LogEntry> logSince(Revert plan, Reversal.Graph graph) {
        return new RangeReader(graph, plan.firstPosition(), graph.position()).after(plan.firstPosition() - 1);
    }
}
