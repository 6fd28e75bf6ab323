package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Finding;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.query.Target;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the pairs that blocks have cut from some identifiers, a few megabytes of questions and replies at a time. */
final class CutPairs {
    private static final int ENDS_PER_ROUND = 1024;
    private static final int PAIRS_PER_ROUND = 4096;

    private final Rounds rounds;
    private final Queue<Identifier> endsToFind = new ArrayDeque<>();
    private final Queue<Pair> pairsToRead = new ArrayDeque<>();
    private final List<Pair> cutPairs = new ArrayList<>();

    private CutPairs(Rounds rounds) {
        this.rounds = rounds;
    }

    /** The tenant must be still until the taker is called. */
    static void findAtEndsOf(List<Hold> holds, Rounds rounds, Consumer<List<Pair>> taker) {
        CutPairs search = new CutPairs(rounds);
        holds.stream()
                .flatMap(hold -> Stream.of(hold.pair().a(), hold.pair().b()))
                .distinct()
                .forEach(search.endsToFind::add);
        rounds.whenAnswered(() -> taker.accept(search.cutPairs));
        search.goOn();
    }

    static boolean isCut(Hold hold) {
        return hold.wasLinked() && hold.pair().reason() == HoldReason.BLOCKED;
    }

    private void goOn() {
        if (!pairsToRead.isEmpty()) {
            rounds.whenAnswered(this::goOn);
            readSomePairs();
        } else if (!endsToFind.isEmpty()) {
            rounds.whenAnswered(this::goOn);
            findSomeEnds();
        }
    }

    private void readSomePairs() {
        for (int i = 0; i < PAIRS_PER_ROUND && !pairsToRead.isEmpty(); i++) {
            Pair pair = pairsToRead.remove();
            pair.ifHeld(rounds, hold -> {
                if (isCut(hold)) {
                    cutPairs.add(pair);
                }
            });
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
        if (partners != null) {
            partners.getOrDefault(end, List.of()).forEach(partner -> pairsToRead.add(Pair.canonical(end, partner)));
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
