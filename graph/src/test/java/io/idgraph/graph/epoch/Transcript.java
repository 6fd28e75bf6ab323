package io.idgraph.graph.epoch;

import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** What clients were told: each event's result, and the changes. */
final class Transcript {
    final List<String> results = new ArrayList<>();
    final ByteWriter changes = new ByteWriter();

    void add(Decided decided) {
        Outcomes outcomes = decided.outcomes();
        for (int i = 0; i < outcomes.count(); i++) {
            results.add(outcomes.position(i) + " " + outcomes.status(i) + outcomes.held(i) + outcomes.stillConnected(i)
                    + outcomes.stamps(i));
        }
        changes.raw(decided.changes());
    }
}
