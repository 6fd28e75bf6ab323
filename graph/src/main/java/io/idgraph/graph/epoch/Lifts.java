package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import java.util.List;

/**
 * The way out for an event whose profiles are too large to travel together, which only an earlier release can have left
 * in slices. The rules bring such a profile to the home when a retry names it. So it is named alone first, by a
 * retry of a pair that nobody holds. That takes a position, by which readers know which replicas have the profile.
 */
public final class Lifts {
    private static final String ID_PREFIX = "auto-lift-";
    private static final Identifier NOBODY = Identifier.of("cookie:idgraph-nobody");

    private Lifts() {}

    /** The events to log ahead of these. */
    public static EventBatch before(EventBatch events, long position) {
        EventBatch.Builder lifts = new EventBatch.Builder();
        events.events().stream()
                .flatMap(event -> event.identifiers().stream())
                .filter(identifier -> !identifier.equals(NOBODY))
                .forEach(identifier -> lifts.add(Op.RETRY, ID_PREFIX + position, 0, List.of(identifier, NOBODY)));
        return lifts.build();
    }
}
