package io.idgraph.graph.query;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.result.Hold;
import io.idgraph.wire.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The pair table knows an email only by its hash. This finds the addresses that profiles have for held pairs. */
final class Addresses {
    private final List<Hold> holds;
    private final Map<Identifier, Finding<Map<Identifier, Identifier>>> findings = new HashMap<>();

    private Addresses(List<Hold> holds) {
        this.holds = holds;
    }

    /** Calls the taker once the slices have answered. */
    static void find(Rounds rounds, List<Hold> holds, Consumer<Addresses> taker) {
        Addresses addresses = new Addresses(holds);
        rounds.whenAnswered(() -> taker.accept(addresses));
        var finder = new Finder<>(rounds, Detail.SPELLINGS, Addresses::readByHash);
        for (Hold hold : holds) {
            for (Identifier end : List.of(hold.pair().a(), hold.pair().b())) {
                if (HashedEmails.isHash(end.packed(), 0)) {
                    addresses.findings.computeIfAbsent(end, hash -> finder.find(Target.of(rounds.keys, hash)));
                }
            }
        }
    }

    /** The pairs, with each end as its profile spells it. */
    List<Hold> respelt() {
        return holds.stream().map(hold -> hold.respelt(this::shown)).toList();
    }

    /** False if an email moved while it was looked for, and so is still spelt as a hash. */
    boolean areProven() {
        return findings.values().stream().allMatch(Finding::isProven);
    }

    private Identifier shown(Identifier end) {
        var finding = findings.get(end);
        Map<Identifier, Identifier> byHash = finding == null ? null : finding.detail();
        return byHash == null ? end : byHash.getOrDefault(end, end);
    }

    private static Map<Identifier, Identifier> readByHash(ByteReader in) {
        Map<Identifier, Identifier> byHash = new HashMap<>();
        in.list(Identifier::read).forEach(member -> byHash.put(member.canonical(), member));
        return byHash;
    }
}
