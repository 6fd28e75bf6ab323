package io.idgraph.graph.event;

import io.idgraph.graph.identifier.Identifier;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event as objects, for reading the log and for tests. Hot paths use {@link EventCursor}. */
public record Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers, int flags) {
    public static final int IDENTIFIERS_MAX = 16;

    /** How far the time of an event may be ahead of the clock that receives it. */
    public static final long AHEAD_MILLIS_MAX = Duration.ofHours(24).toMillis();

    /** The same for a link that is {@link Flags#UNSURE}. */
    public static final long UNSURE_AHEAD_MILLIS_MAX = Duration.ofDays(30).toMillis();

    public Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers) {
        this(op, id, ts, identifiers, Flags.NONE);
    }

    /** Whether it has this one of the {@link Flags}. */
    public boolean is(int flag) {
        return (flags & flag) != 0;
    }
}
