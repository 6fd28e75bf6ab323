package io.idgraph.graph.draft;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.IgnoredSpans;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteWriter;

/**
 * Knows a link again whose time was too far ahead to count when it first came. As a mark, that time would keep out all
 * links from right clocks. It is kept at the home, so that no link has one more key to look up in the slices.
 */
public final class IgnoredTimes {
    private final Home home;
    private final Slice kept;

    public IgnoredTimes(Home home) {
        this.home = home;
        kept = home.giants();
    }

    public void note(EventCursor link, End end) {
        if (link.ignoredTs() != Event.NONE_IGNORED) {
            note(link.ignoredTs(), end.identifier());
        }
    }

    public void note(long ts, Identifier identifier) {
        note(new IgnoredSpans.Span(ts, ts), identifier);
    }

    /** Only the identifier's floor gets the whole span. */
    public void note(IgnoredSpans.Span times, Identifier identifier) {
        kept.addOp(hashOf(times.first(), identifier));
        if (home.edition().isAtLeast(Edition.SIXTH)) {
            home.erasures().noteIgnored(identifier, times);
        }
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
