package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventCursor;

/** The links of a batch that are known to be repeats in profiles which the rules are not given. */
public interface SettledLinks {
    /** If the event is one of them, sees to its marks and returns true. {@code leftOut} is what the home says of it. */
    boolean take(EventCursor event, int leftOut);
}
