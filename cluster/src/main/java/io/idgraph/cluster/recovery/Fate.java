package io.idgraph.cluster.recovery;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the old log says became of one event.
 *
 * @param isExact whether it left all its pairs linked, but for those that are held
 */
record Fate(boolean isDuplicate, boolean isExact, Map<Pair, HoldReason> held) {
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
        return new Fate(
                outcomes.status(event) == Status.DUPLICATE,
                !outcomes.metRetraction(event),
                outcomes.held(event).stream()
                        .collect(Collectors.toMap(pair -> Pair.canonical(pair.a(), pair.b()), HeldPair::reason)));
    }

    /** The group itself, or if it has a held pair, each of its identifiers and each of its other pairs. */
    List<List<Identifier>> withoutHeldPairs(List<Identifier> group) {
        if (held.isEmpty()) {
            return List.of(group);
        }
        Stream<List<Identifier>> pairs = Pairs.among(group).filter(pair -> !held.containsKey(Pairs.name(pair)));
        return Stream.concat(group.stream().map(List::of), pairs).toList();
    }
}
