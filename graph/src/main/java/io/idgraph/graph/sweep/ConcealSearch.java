package io.idgraph.graph.sweep;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.RetractedPairs;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.state.Erasures;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import java.util.List;

/**
 * One pass over a tenant's retracted pairs, for those that still have an erased identifier's text. No member lists them,
 * so the erasure itself cannot find them. The tenant may change meanwhile, since no new ones arise.
 */
public final class ConcealSearch {
    private final long through;
    private long nextKey;

    /** @param through the position of the newest erasure */
    public ConcealSearch(long through) {
        this.through = through;
    }

    public long through() {
        return through;
    }

    public boolean isDone() {
        return nextKey == Keys.END;
    }

    /** The result is the events to append, which may be none. Either end may be erased by then, so they have no text. */
    public ScatterGather<EventBatch> nextStep(ReadPlanner reads, Erasures erasures) {
        Rounds rounds = reads.rounds();
        RetractedPairs page = new RetractedPairs(rounds, nextKey);
        return rounds.gather(() -> {
            nextKey = page.nextKey();
            EventBatch.Builder events = new EventBatch.Builder();
            for (Pair pair : page.pairs()) {
                List<Identifier> ends = List.of(pair.a(), pair.b());
                if (ends.stream().anyMatch(end -> erasures.floorOf(end.packed(), 0) != null)) {
                    events.add(
                            Op.CONCEAL,
                            "auto-conceal-" + through,
                            0,
                            ends.stream()
                                    .map(end -> Fingerprint.of(rounds.keys, end).asIdentifier())
                                    .toList());
                }
            }
            return events.build();
        });
    }
}
