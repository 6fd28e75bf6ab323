package io.idgraph.graph.draft;

import io.idgraph.graph.event.EventCursor;

/** One edition's way with events. */
public interface Rulebook {
    /** Applies the event whose identifiers are in the workspace, and adds its outcome. It may leave {@link Steps}. */
    void apply(EventCursor event);

    /** Comes before the event's identifiers, which have these keys, are loaded. */
    default void dropOrphans(EventCursor event, long[] keys) {}
}
