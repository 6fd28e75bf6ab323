package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Party;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ProfileTally;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.rules.MergeCheck;
import io.idgraph.graph.state.Claim;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Picks, from pairs that are due, those that are held, have no blocked end, and after a split could link now. */
final class RetryCandidates {
    private final Rounds rounds;
    private final Limits limits;
    private final Map<Pair, Long> due;
    private final Consumer<Retry> taker;
    private final Map<Pair, Claim> held = new LinkedHashMap<>();
    private final Set<Identifier> blocked = new HashSet<>();

    private RetryCandidates(Rounds rounds, Limits limits, Map<Pair, Long> due, Consumer<Retry> taker) {
        this.rounds = rounds;
        this.limits = limits;
        this.due = due;
        this.taker = taker;
    }

    /** @param due as {@link DuePairs#findSome} gives them */
    static void pick(Rounds rounds, Limits limits, Map<Pair, Long> due, Consumer<Retry> taker) {
        new RetryCandidates(rounds, limits, due, taker).askClaims();
    }

    private void askClaims() {
        rounds.whenAnswered(this::askProfiles);
        due.keySet().forEach(pair -> pair.ifHeld(rounds, claim -> held.put(pair, claim)));
        for (Identifier end : endsOf(due.keySet())) {
            end.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> {
                if (in.bool()) {
                    blocked.add(end);
                }
            }));
        }
    }

    private void askProfiles() {
        held.keySet().removeIf(pair -> blocked.contains(pair.a()) || blocked.contains(pair.b()));
        Finder.findAll(
                rounds,
                () -> ProfileTally.finder(rounds, limits),
                endsOf(held.keySet()),
                profiles -> held.forEach((pair, claim) -> judge(pair, claim, profiles)));
    }

    private void judge(Pair pair, Claim claim, Map<Identifier, ProfileTally> profiles) {
        ProfileTally ofA = profiles.get(pair.a());
        ProfileTally ofB = profiles.get(pair.b());
        if (ofA == null || ofB == null) {
            return; // The pair has outlived an erased hub, or this leader has been deposed and will commit nothing.
        }
        Party a = ofA.party(pair.a());
        Party b = ofB.party(pair.b());
        boolean isOfAlias = (a.isAlias() || b.isAlias()) && limits.edition().isAtLeast(Edition.SEVENTH);
        if (isOfAlias && claim.reason() != HoldReason.BLOCKED) {
            return; // An alias that has been detached waits for a newer link.
        }
        Pair shown = Pair.of(ofA.shown(pair.a()), ofB.shown(pair.b()));
        boolean inOrder = shown.a().equals(ofA.shown(pair.a()));
        MergeCheck trial = new MergeCheck(
                limits,
                claim.withoutGuessedConfirmation(limits),
                inOrder ? a : b,
                inOrder ? b : a,
                ofA.id() != ofB.id(),
                MergeCheck.Authority.NONE);
        long splitFrom = Objects.requireNonNull(due.get(pair));
        if (splitFrom == DuePairs.UNBLOCKED
                || (Math.max(ofA.splitAt(pair.a()), ofB.splitAt(pair.b())) >= splitFrom
                        && trial.reasonToHold() == null)) {
            taker.accept(new Retry(
                    shown,
                    claim.is(Claim.CUT) || (isOfAlias && claim.linkedUntil() != 0),
                    a.level(limits).orLower(b.level(limits)),
                    claim.is(LinkFlags.DOUBTED),
                    claim.mark(),
                    claim.markWhenHeld(),
                    rounds.position));
        }
    }

    private static List<Identifier> endsOf(Collection<Pair> pairs) {
        return pairs.stream()
                .flatMap(pair -> Stream.of(pair.a(), pair.b()))
                .distinct()
                .toList();
    }
}
