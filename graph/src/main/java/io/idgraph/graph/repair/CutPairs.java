package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Finding;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.query.RepairBacklog;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.query.Target;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the ends of retries that are <i>spoken for</i>: a pair that a block has cut from them could link again. It takes
 * a few megabytes of questions and replies at a time, and the ends take turns, since one such pair settles an end.
 */
final class CutPairs {
    private static final int ENDS_PER_ROUND = 1024;
    private static final int PAIRS_PER_ROUND = 2048;

    private record Partners(Identifier end, Iterator<Identifier> unread) {}

    private final Rounds rounds;
    private final RepairBacklog backlog;
    /** The ends that are not known to be spoken for. */
    private final Set<Identifier> free;

    private final Queue<Identifier> endsToFind;
    private final Queue<Partners> turns = new ArrayDeque<>();

    private CutPairs(Rounds rounds, RepairBacklog backlog, List<Hold> retries) {
        this.rounds = rounds;
        this.backlog = backlog;
        free = retries.stream()
                .flatMap(hold -> Stream.of(hold.pair().a(), hold.pair().b()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        endsToFind = new ArrayDeque<>(backlog.lifted().isEmpty() ? Set.of() : free);
    }

    /** Hands over the retries of which neither end may be spoken for. The tenant must be still until then. */
    static void sift(List<Hold> retries, Rounds rounds, RepairBacklog backlog, Consumer<List<Hold>> taker) {
        CutPairs search = new CutPairs(rounds, backlog, retries);
        rounds.whenAnswered(
                () -> taker.accept(retries.stream().filter(search::isFree).toList()));
        search.goOn();
    }

    private boolean isFree(Hold retry) {
        return free.contains(retry.pair().a()) && free.contains(retry.pair().b());
    }

    private void noteLinkable(List<Hold> holds) {
        holds.stream()
                .filter(CutPairs::isCut)
                .flatMap(cut ->
                        endsThatCouldBeGivenAway(cut.pair().a(), cut.pair().b()))
                .forEach(free::remove);
    }

    private static boolean isCut(Hold hold) {
        return hold.wasLinked() && hold.pair().reason() == HoldReason.BLOCKED;
    }

    /** A login or an email at the stronger end is the person, whose other pairs are no rivals. Of two emails neither is. */
    private static Stream<Identifier> endsThatCouldBeGivenAway(Identifier stronger, Identifier weaker) {
        Kind kind = stronger.countsAs();
        return (kind == Kind.LOGIN || kind == Kind.EMAIL) && kind != weaker.countsAs()
                ? Stream.of(weaker)
                : Stream.of(stronger, weaker);
    }

    private void goOn() {
        if (!turns.isEmpty()) {
            rounds.whenAnswered(this::goOn);
            judgeSomePairs();
        } else if (!endsToFind.isEmpty()) {
            rounds.whenAnswered(this::goOn);
            findSomeEnds();
        }
    }

    private void judgeSomePairs() {
        RetryCandidates cuts = new RetryCandidates(rounds, backlog);
        rounds.whenAnswered(() -> cuts.findWithinLimits(this::noteLinkable));
        for (int asked = 0; asked < PAIRS_PER_ROUND && !turns.isEmpty(); ) {
            Partners partners = turns.remove();
            Pair pair = Pair.canonical(partners.end, partners.unread.next());
            if (partners.unread.hasNext()) {
                turns.add(partners);
            }
            if (endsThatCouldBeGivenAway(pair.a(), pair.b()).anyMatch(free::contains)) {
                asked++;
                pair.ifHeld(rounds, hold -> {
                    if (isCut(hold)) {
                        cuts.add(pair, RetryCandidates.ANY_SPLIT);
                    }
                });
            }
        }
    }

    private void findSomeEnds() {
        Map<Identifier, Finding<Map<Identifier, List<Identifier>>>> findings = new LinkedHashMap<>();
        rounds.whenAnswered(() -> findings.forEach(this::takePartners));
        var finder = new Finder<>(rounds, Detail.HELD_PARTNERS_OF_EACH, CutPairs::readPartners);
        while (findings.size() < ENDS_PER_ROUND && !endsToFind.isEmpty()) {
            Identifier end = endsToFind.remove();
            findings.put(end, finder.find(Target.of(rounds.keys, end)));
        }
    }

    private void takePartners(Identifier end, Finding<Map<Identifier, List<Identifier>>> finding) {
        Map<Identifier, List<Identifier>> partners = finding.detail();
        List<Identifier> listed = partners == null ? List.of() : partners.get(end);
        if (listed == null && (!backlog.listsAllLifted() || backlog.lifted().contains(end))) {
            free.remove(end); // Any partner may have been cut from it, and none can be found.
            return;
        }
        List<Identifier> toAsk = listed == null ? backlog.lifted() : listed;
        if (!toAsk.isEmpty()) {
            turns.add(new Partners(end, toAsk.iterator()));
        }
    }

    /** Without the members that have too many to list. */
    private static Map<Identifier, List<Identifier>> readPartners(ByteReader in) {
        Map<Identifier, List<Identifier>> byMember = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            Identifier member = Identifier.read(in).canonical();
            if (in.bool()) {
                byMember.put(member, in.list(Identifier::read));
            }
        }
        return byMember;
    }
}
