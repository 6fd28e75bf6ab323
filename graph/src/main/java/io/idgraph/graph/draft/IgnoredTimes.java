package io.idgraph.graph.draft;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteWriter;

/**
 * Knows a link again whose time was too far ahead to count when it first came. As a mark, that time would keep out all
 * links from right clocks. It is kept at the home, so that no link has one more key to look up in the slices.
 */
public final class IgnoredTimes {
    private final Slice kept;

    public IgnoredTimes(Home home) {
        kept = home.giants();
    }

    public void note(EventCursor link, End end) {
        if (link.ignoredTs() != Event.NONE_IGNORED) {
            note(link.ignoredTs(), end.identifier());
        }
    }

    public void note(long ts, Identifier identifier) {
        kept.addOp(hashOf(ts, identifier));
    }

    public boolean include(long ts, End a, End b) {
        return !isEmpty() && include(ts, a.identifier()) && include(ts, b.identifier());
    }

    public boolean include(long ts, Identifier identifier) {
        return kept.hasOp(hashOf(ts, identifier));
    }

    public boolean isEmpty() {
        return kept.size(Table.OPS) == 0;
    }

    private OpHash hashOf(long ts, Identifier identifier) {
        ByteWriter name = new ByteWriter().i64(ts);
        identifier.canonical().writeTo(name);
        return kept.keys().op(name.array(), 0, name.size());
    }
}
