package io.idgraph.graph.sweep;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.HeldWalk;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.RetractedPairs;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One pass over a tenant's retracted pairs, for those that still have an erased identifier's text. No member lists them,
 * so the erasure itself cannot find them. If an erasure has left held pairs behind, a walk for those comes first. The tenant may change meanwhile, since no new ones arise.
 */
public final class ConcealSearch {
    private static final int HELD_PAIRS_PER_STEP = 1024;

    private final long through;
    private long nextKey;
    private long nextHeldKey;

    public ConcealSearch(Erasures erasures) {
        through = erasures.latest();
        nextHeldKey = erasures.lastLeavingPairs() > erasures.concealedThrough() ? 0 : Keys.END;
    }

    /** The position of the newest erasure when it began. */
    public long through() {
        return through;
    }

    public boolean isDone() {
        return nextKey == Keys.END;
    }

    /** The result is the events to append, which may be none. Either end may be erased by then, so they have no text. */
    public ScatterGather<EventBatch> nextStep(ReadPlanner reads, Erasures erasures) {
        Rounds rounds = reads.rounds();
        if (nextHeldKey != Keys.END) {
            var walk = new HeldWalk(rounds, nextHeldKey, HELD_PAIRS_PER_STEP, List.of());
            return rounds.gather(() -> {
                nextHeldKey = walk.nextKey();
                return entries(
                        Op.DETACH,
                        rounds.keys,
                        walk.held().stream()
                                .map(hold ->
                                        Pair.of(hold.pair().a(), hold.pair().b())),
                        end -> !erasures.leaversOf(end.packed(), 0).isEmpty());
            });
        }
        RetractedPairs page = new RetractedPairs(rounds, nextKey);
        return rounds.gather(() -> {
            nextKey = page.nextKey();
            return entries(
                    Op.CONCEAL, rounds.keys, page.pairs().stream(), end -> erasures.floorOf(end.packed(), 0) != null);
        });
    }

    private EventBatch entries(Op op, Keys keys, Stream<Pair> pairs, Predicate<Identifier> wasErased) {
        EventBatch.Builder events = new EventBatch.Builder();
        pairs.filter(pair -> wasErased.test(pair.a()) || wasErased.test(pair.b()))
                .forEach(pair -> events.add(
                        op,
                        "auto-" + op.text() + "-" + through,
                        0,
                        List.of(
                                Fingerprint.of(keys, pair.a()).asIdentifier(),
                                Fingerprint.of(keys, pair.b()).asIdentifier())));
        return events.build();
    }
}
