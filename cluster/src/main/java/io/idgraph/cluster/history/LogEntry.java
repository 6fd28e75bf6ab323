package io.idgraph.cluster.history;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Effects;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One position of a tenant's log. */
public sealed interface LogEntry {
    long position();

    /** Null if an earlier release saved the entry. */
    @Nullable
    Origin origin();

    /** A saved event, normalised, with what it did to its pairs. */
    record OfEvent(long position, Event event, @Nullable Origin origin, List<Effects.Noted> notes) implements LogEntry {
        /** The pairs that it newly linked, or newly held. */
        public List<List<Identifier>> pairs(Effects.Note note) {
            return notes.stream()
                    .filter(noted -> noted.note() == note)
                    .map(noted -> List.of(
                            event.identifiers().get(noted.first()),
                            event.identifiers().get(noted.second())))
                    .toList();
        }
    }

    /** The whole policy after a change. The upgrade's is where the current rules begin. */
    record OfPolicy(
            long position,
            Policy policy,
            boolean isUpgrade,
            @Nullable Origin origin) implements LogEntry {}
}
