package io.idgraph.graph.event;

import io.idgraph.graph.identifier.Identifier;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event as objects, for reading the log and for tests. Hot paths use {@link EventCursor}.
 *
 * @param ignoredTs a link's own time, if that was too far ahead to be its {@code ts}; else {@link #NONE_IGNORED}
 * @param shown null unless it is an erasure that is meant only for that profile
 */
public record Event(
        Op op,
        @Nullable String id,
        long ts,
        List<Identifier> identifiers,
        int flags,
        long ignoredTs,
        @Nullable Shown shown) {
    public static final int IDENTIFIERS_MAX = 16;
    public static final long NONE_IGNORED = Long.MIN_VALUE;

    /** How far the time of an event may be ahead of the clock that receives it. */
    public static final long AHEAD_MILLIS_MAX = Duration.ofHours(24).toMillis();

    /** The same for a link that is {@link Flags#UNSURE}. */
    public static final long UNSURE_AHEAD_MILLIS_MAX = Duration.ofDays(30).toMillis();

    public Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers) {
        this(op, id, ts, identifiers, Flags.NONE);
    }

    public Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers, int flags) {
        this(op, id, ts, identifiers, flags, NONE_IGNORED);
    }

    public Event(Op op, @Nullable String id, long ts, List<Identifier> identifiers, int flags, long ignoredTs) {
        this(op, id, ts, identifiers, flags, ignoredTs, null);
    }

    /** Whether it has this one of the {@link Flags}. */
    public boolean is(int flag) {
        return (flags & flag) != 0;
    }
}
