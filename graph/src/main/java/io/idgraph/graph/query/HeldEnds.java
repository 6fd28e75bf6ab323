package io.idgraph.graph.query;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Removals;
import io.idgraph.wire.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ends of held pairs. The pair table knows an email only by its hash, and keeps a pair until it is tidied,
 * though an end has been removed or a horizon has passed it.
 */
public final class HeldEnds {
    private record Member(Identifier spelling, long age) {}

    private final List<Hold> holds;
    private final Map<Identifier, Finding<Map<Identifier, Member>>> findings = new HashMap<>();
    private Horizons horizons = new Horizons();
    private long ageAtFirstRemoval = Removals.NO_AGE;

    private HeldEnds(List<Hold> holds) {
        this.holds = holds;
    }

    /** Calls the taker once the slices have answered. */
    public static void find(Rounds rounds, List<Hold> holds, Consumer<HeldEnds> taker) {
        HeldEnds ends = new HeldEnds(holds);
        rounds.whenAnswered(() -> taker.accept(ends));
        if (!holds.isEmpty()) {
            rounds.ask(Placement.HOME, ReadOp.FORGOTTEN, (in, _) -> {
                ends.horizons = Horizons.read(in);
                ends.ageAtFirstRemoval = in.varint();
                ends.lookUp(rounds);
            });
        }
    }

    /** The pairs that are still held, with each end as its profile spells it. */
    public List<Hold> stillHeld() {
        return holds.stream()
                .filter(this::isHeld)
                .map(hold -> hold.respelt(this::shown))
                .toList();
    }

    /** The others, and any with an end that moved while it was looked for. */
    public List<Hold> doubtful() {
        return holds.stream().filter(hold -> !isHeld(hold)).toList();
    }

    /** False if an end moved while it was looked for. */
    boolean areProven() {
        return findings.values().stream().allMatch(Finding::isProven);
    }

    private void lookUp(Rounds rounds) {
        var finder = new Finder<>(rounds, Detail.MEMBERS_FOUND, HeldEnds::readByHash);
        for (Hold hold : holds) {
            for (Identifier end : List.of(hold.pair().a(), hold.pair().b())) {
                if (ageAtFirstRemoval != Removals.NO_AGE || HashedEmails.isHash(end.packed(), 0)) {
                    findings.computeIfAbsent(end, _ -> finder.find(Target.of(rounds.keys, end)));
                }
            }
        }
    }

    private boolean isHeld(Hold hold) {
        return isHeldAt(hold, hold.pair().a()) && isHeldAt(hold, hold.pair().b());
    }

    private boolean isHeldAt(Hold hold, Identifier end) {
        Member member = member(end);
        boolean isThatEnd = ageAtFirstRemoval == Removals.NO_AGE
                || (member != null && PairRecord.isOfEndAged(hold.nextAge(), member.age, ageAtFirstRemoval));
        return isThatEnd && !horizons.areAbove(Objects.requireNonNullElse(hold.ts(), Marks.NONE), end);
    }

    private Identifier shown(Identifier end) {
        Member member = member(end);
        return member == null ? end : member.spelling;
    }

    private @Nullable Member member(Identifier end) {
        var finding = findings.get(end);
        Map<Identifier, Member> byHash = finding == null ? null : finding.detail();
        return byHash == null ? null : byHash.get(end);
    }

    private static Map<Identifier, Member> readByHash(ByteReader in) {
        Map<Identifier, Member> byHash = new HashMap<>();
        in.list(_ -> new Member(Identifier.read(in), in.varint()))
                .forEach(member -> byHash.put(member.spelling.canonical(), member));
        return byHash;
    }
}
