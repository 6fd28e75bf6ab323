package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.result.HoldTraits;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the old log says became of one event.
 *
 * @param isExact whether it left all its pairs linked, but for those that are held
 */
record Fate(boolean isDuplicate, boolean isExact, Map<Pair, HoldTraits> held) {
    static final Fate UNKNOWN = new Fate(false, false, Map.of());

    static Map<Long, Fate> byPosition(List<HistoryRecord> log) {
        Map<Long, Fate> fates = new HashMap<>();
        for (HistoryRecord record : log) {
            Outcomes outcomes = LogEntry.outcomesOf(record);
            for (int event = 0; event < outcomes.count(); event++) {
                fates.put(outcomes.position(event), of(outcomes, event));
            }
        }
        return fates;
    }

    private static Fate of(Outcomes outcomes, int event) {
        Map<Pair, HoldTraits> held = new HashMap<>();
        outcomes.forEachHeld(event, (pair, traits) -> held.put(Pair.canonical(pair.a(), pair.b()), traits));
        return new Fate(outcomes.status(event) == Status.DUPLICATE, !outcomes.metRetraction(event), held);
    }

    boolean holds(List<Identifier> pair) {
        return !held.isEmpty() && held.containsKey(Pairs.name(pair));
    }
}
